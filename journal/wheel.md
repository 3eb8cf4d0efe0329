# Installing without compiling

## The problem

A data scientist who tried Tidewater needed Rust, a C++ compiler and a release build before the first call, and then a second terminal for `tidewater up`.

## The wheel

| Option | |
|---|---|
| maturin, with `bindings = "bin"` | It runs Cargo itself, for one package, so it cannot pack the binary that the tests have just built. CI would pay a second build for it. Rejected on paper |
| A build hook in the client's own package | Installing the client alone would then depend on a variable. Rejected on paper |
| The binary among the wheel's scripts | Built first. `auditwheel` moves it beside its copy of OpenSSL, and leaves a launcher that looks in the interpreter's own `platlib`, which is not where `pip install --user` puts it |
| **The binary inside the package, and a launcher of our own** | Chosen. `cargo xtask wheel` unpacks the client's wheel, adds the two, and has `auditwheel` add OpenSSL and the tag of the oldest glibc |

With a release build the wheel has 35 MB. The feature `vendored-openssl` would spare the copy of OpenSSL, but it makes the release a different build from the one that is measured.

CI installs the client from such a wheel, made of the tests' binary. So it needs no further build, and every Python test runs on the installed package.

## A notebook's cluster

`tidewater.local` starts `tidewater up`. The hard part is that it must end with the notebook, and only then.

- A notebook's interrupt goes to the whole process group, so the cluster has a session of its own.
- A kernel that is restarted is killed, so `atexit` is not enough. Linux's signal for a parent's death goes by the *thread* that started the child, and cells may run on threads that end. So `up` has a hidden option to stop when its standard input closes. A forked child closes its copy of the pipe.
- A cell is run again and again, so a second call gives the same client.
- `TIDEWATER_` variables in a notebook are meant for the real cluster, and might name its store. None is passed on.
