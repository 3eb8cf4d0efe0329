# Repairs in every scenario, and the planted bugs

Both runs were made once, on a scratch copy of `97d3d2ae`. CI repeats neither.

## Repairs in every scenario

Users have repairs on, and only six of the simulator's scenarios do. So every scenario was run with `Setup::repairs` set, for up to 20 seeds. Ageing and fuzzing were not.
No check of lost data or of a wrong answer failed. That is weak evidence: many seeds have two workers, several replicas or frequent full runs, and so repair nothing.

| Scenario | What failed | Reading |
|---|---|---|
| `silence-in-an-outage` | `rejoins`, in 4 of 20 | **Open.** While the store is down, a worker whose loss was repaired is not taken back. `Membership::improvement` asks whether a new epoch could load, even for a live resize |
| `live-resize` | `answered`, in seed 15 | **Open.** A repair fell back during a drain, and a read failed in the recovery. Probably the scene switched off both retired holders of the old results |
| `drained-history` | `feed`, in 12 of 20 | **Not confirmed.** No repair took place. Probably the check counts the gaps of the second feed that `Load` follows when repairs are on |
| `live-resize`, `resized-scored-fields` | `one epoch` | A needless repair met a full run, and fell back as designed |
| `namesakes`, `sick-worker`, `dead-store`, `lost-coordinator`, `lost-machine` | `one epoch`, `spares` | The scripts expect one new epoch, and get a repair and then a resize |
| `late-frames`, `returning-machine`, `unheard-worker` | `progress`, `noticed`, `no panic` | The scripts wait for a new epoch that never comes |
| `sleeper`, `honest-gateways`, `patchy-store` | Stopped by hand, with no verdict | Their scripts have the same wait, with no limit |
| `storm-fields` | `collected`, in seed 13: "epoch 10 has no checkpoint" | One of two replicas loaded, and then logged nothing more. It looks like [the check's own writes keeping an import open](bugs/preview-outlasts-its-hold.md#what-is-open), which is not confirmed |

## The planted bugs

A build for each bug had given no result after six minutes on a busy machine. So all were planted in one build: each bug's function began with a faulty copy of its body, which an environment variable switched on.
Each was run against a few likely scenarios, for up to 100 seeds. That build was not run with every bug off.

| Of 153 | Outcome |
|---|---|
| 146 | Caught, among them all 33 of undoing |
| 2 | Survived. "An undone superstep's results stay in the table" passed `needless-repairs` and `repaired-losses`, and has no test. "A slow machine's workers vouch for each other" passed `sick-worker`, though a unit test asserts its rule |
| 3 | No verdict in two minutes: "A stale epoch's declaration is accepted", "A replica that stays down holds the log for ever" and "A shadow's failing program switches off the served one" |
| 2 | Not run, since they need builds of their own: "Seen ids are left out of the checkpoint" and "A borrowed checkpoint is not kept from the garbage collector" |

Some were caught by scenarios that `cargo xtask mutants` does not list, so that command may still miss them.

## A lone coordinator of two

On real processes it took over in about a second, four times of four. If the list of coordinators had just been cut from three to two, it then waited for a second witness, as designed, and said so.
Once both had run, either took writes alone. [The earlier attempt](audit-of-repairs.md#the-scenes) may have waited for a line that a coordinator does not log if it was the active one before its restart.
