# A sweep ends if a plug-in's option names its own log

Found by a model that tested the fixes. The release finished such a sweep, and only refused to resume it.

**Cause.** Each file that an option names is watched, so that [no table mixes two versions](sweep-mixes-edited-plugin.md) of a model's weights. The file does not show who has changed it.

**Not changed.** Letting it pass would bring that silent mixing back. The error's advice fitted only a program, and now also says to delete the log before each start.
