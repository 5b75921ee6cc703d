from gridsieve.cli import main

main()
