# The first build

A newcomer waits for `cargo run --release -- demo` before seeing anything, and that took about 25 minutes of CPU. The aim was to
halve it, with one build for the demo and for operators, and with nothing slower at run time.

## Where it went

Cargo's `--timings` reports wall time, which hides a C library that is compiled on every core: OpenSSL showed 47 s there and
used 247. `benchmarks/build-time` wraps the compiler and each build script, and counts user and system time. All figures are
seconds of CPU from single runs, on a 32-core machine that others kept busy. The same crate varied by about a tenth between runs.

| | `1638789` | Now | What changed |
|---|---|---|---|
| OpenSSL | 248 | 0 | The system's is used |
| jemalloc | 101 | 51 | Compiled twice, not three times |
| librdkafka | 91 | 49 | Optimised lightly, but for its codecs |
| aws-lc | 67 | 33 | Its C is not optimised; its ciphers are assembly |
| zstd | 52 | 31 | `-O2` |
| The simulator, checker, example and xtask | 92 | 0 | Not built |
| The product's crates | 278 | 271 | They have grown meanwhile |
| Other crates, and Cargo | 521 | 322 | Those that seldom run are not optimised |
| **In all** | **1,450** | **757** | |

A second run of `1638789` took 1,511 s, so the build now takes 50 to 52%, which is just short of the aim. With 20 jobs at once,
the wait itself has grown, from 104 s to 133.

## What was done

- **The system's OpenSSL.** Only librdkafka uses it, for TLS and SASL. This moves a cost rather than removing it: the build now needs
  `libssl-dev` and `pkg-config` instead of perl, and the binary needs `libssl`. In return, the system's security updates reach it.
  `--features vendored-openssl` compiles it in as before.
- **Only the product** is a default member of the workspace.
- **No debug information.** A panic still names its line, and a backtrace its functions. Line tables cost the gateway 5 s of 59.
  `CARGO_PROFILE_RELEASE_DEBUG=line-tables-only` brings them back for a profiler.
- **One codegen unit for each crate.** With it, and line tables still on, the gateway went from 78 s to 58, though the machine was also less busy. It costs wall time on a
  large machine, because the last crate then takes about 100 s on one core.
- **No optimisation for code that seldom runs,** such as the parsers of options and settings.
- **jemalloc is compiled twice instead of three times,** and librdkafka lightly. Their crates have no options for this, so
  `.cargo/c-libraries.mk` reaches their makefiles.
- **`idna_adapter` is held at 1.1** in the lock file, which is its authors' way to do without the ICU crates.

## What lost

| Option | Result |
|---|---|
| Keep OpenSSL in the build, at `-O1` and without 35 of its protocols and algorithms | 160 s, down from 245. It still has 911 files, and runs perl hundreds of times |
| `opt-level = 2` instead of 3 | No difference: 99 s for `tidewater` and 54 for the gateway, either way |
| `opt-level = "s"` for the `tidewater` crate | 721 s in all, but `import` used 2.9 to 3.5 s of CPU for 3M rows, against 1.5 to 1.9 |
| `ring` instead of aws-lc | Not built. It could save 30 s at most, and has no post-quantum key exchange |
| A demo without Kafka, or with a profile of its own | Not built. Whoever went on from the demo would wait for a second build |

## Wrong guesses

- That the `tidewater` crate holds only commands. An `async fn` is compiled in the crate that awaits it, so the superstep's
  driver and the gateway's connections are compiled there. The trial at `"s"` had to box four futures to send them back.
- That `"s"` is only a little slower than 3. Below level 2, rustc links to the copies of generic functions that a crate's
  dependencies have already made, and the profile of `import` showed calls to `Result::ok`. So a busy crate must stay at 2 or 3
  once any of its dependencies is at 0.
- That `-O0` is the cheapest way to compile the copy of jemalloc that only lists symbols. The whole library took 78 s that way, and
  47 with that copy at `-O1`.
- That the development profile left OpenSSL unoptimised. Its crate asks for `-O2` whatever the profile says.

## What is left

About a third of the `tidewater` crate's machine code is its commands and settings, much of it derived by clap, and it is optimised as hard as the
superstep. Moving the settings and options to a crate of their own, unoptimised, is the next thing to try.

## On a machine that ran nothing else

Seconds of CPU, user and system, for `cargo build --release` on 32 cores. Each line is one machine.

| Before | After | |
|---|---|---|
| `fedf9ed`: 1,971 | `afbad63`: 872 | 44% |
| `1638789`: 1,999 | `e26cb5b`: 1,008 | 50.4%, once replicas, the learned score and the import's partitioner had been added |
| `1638789`: 1,981 | `e26cb5b`: 881 | 44%, the same two again |

The wait itself grew on so many cores, from 111 s to 149, because the last crates compile on one.
