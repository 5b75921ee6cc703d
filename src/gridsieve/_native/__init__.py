"""C for system calls and cryptography. It decides nothing."""
