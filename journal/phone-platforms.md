# Running on phones

Nothing here was run on a device. One test runs the commands with all the file system restrictions emulated at once.

## Dependencies

The install did not resolve for Android or iOS, because the desktop tools' dependencies have no wheels there.

1. **An extra for the tools.** It also works with `pip install --platform`, but the released instructions, `pip install .`
   and then `pushsum init` or `pushsum demo`, would fail.
2. **Environment markers.** Chosen. A laptop's install is unchanged. pip evaluates markers for the machine that it runs on,
   so a cross-install needs uv.

My first iOS check failed on NumPy. It did with deployment targets 13, 15 and 16, and passed with 17.

With the lowest declared versions, the scenario tools could not be imported. pydantic 2.6, 2.7 and 2.8 fail, and 2.9 passes.

## Verifying a revocation list

`ssl` reads a list only from a path. With no temporary directory the check failed, and a restart ignored the saved list.

1. **`memfd_create` or a pipe.** On Linux their paths need `/proc`.
2. **ECDSA in Python.** It needs no file, but it is either our own cryptography or one more dependency on every phone.
3. **A short-lived file in the data directory.** Chosen: a peer cannot run without writing there anyway.

Any failure now refuses the start. The key is also loaded only once: a check used to fail if the credentials file had gone.

## Long socket paths without `/proc`

`chdir` would affect the app's other threads, and a symbolic link needs a short writable directory. Instead a child process
inherits the socket, starts in its directory, and binds or connects it there. Paths of up to 103 bytes pay nothing.

## NAT64

Passing every IPv4 literal to the resolver would cost each dial a thread switch. So a literal is dialed directly, and is
translated only after the kernel reports that it has no route. Apple's resolver translates literals itself; elsewhere the
prefix comes from `ipv4only.arpa`.
