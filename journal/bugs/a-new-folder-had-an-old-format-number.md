# 0.4.0 called a new run folder damaged

The model that led the work noticed it. A setpoint's page had got format 2, for the sensors' memory, but the folder still said format 3. So 0.4.0 opened it, failed on its stores, and reported damage.

Folders now have format 4, and 0.4.0 answers that it reads up to 3. Logs have it too, since they carry the stores, and 0.4.0 would else gather them into a folder of its own format. Their layout is unchanged.
Five readers took every format but the newest for the layout of format 2. They now ask `Head.legacy`.

`test_saved_formats.py` opens two new samples: `run-4`, and `log-3`, a live run of 0.4.0 that was never gathered.
