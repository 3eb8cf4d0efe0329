# Repairs in every scenario, and the planted bugs

## Repairs in every scenario

Users have repairs on, and at `97d3d2ae` only six of the simulator's scenarios did. Each seed now draws them, three times in four. That is its setup's last draw, so a seed without repairs plays as before.
Running every seed both ways would have doubled the simulator's time. Fuzzing draws them too. Ageing does not, since its bounds on noise were measured without them.

No check of lost data or of a wrong answer failed with repairs on. Many seeds have two workers, several replicas or frequent full runs, and so still repair nothing.

| Scenario | What failed | Cause, and what was done |
|---|---|---|
| `silence-in-an-outage` | `rejoins` | [A bug of the coordinator](bugs/repaired-worker-stays-out-without-the-store.md) |
| `live-resize` | `answered`, `one epoch` | The scene's own needless repair met a full run, and fell back as designed. A retirement then [ended that recovery](bugs/returning-worker-restarts-a-long-recovery.md), and the scene switched off both holders of the old results before the next epoch had any, which `tidewater retire` waits for. The scene now only moves buckets, as it did without repairs |
| `drained-history` | `feed` | The check counted gaps from the warm-up, whose load asks for full runs, and follows a feed if repairs are on. It now begins with a feed of its own |
| `namesakes`, `failing-program`, `dead-store`, `lost-coordinator`, `lost-machine`, `patchy-store`, `honest-gateways` | `one epoch`, `spares`, or no end | They expected a new epoch, and got a repair and a resize. With repairs they now require the same workers in the end, and no further epoch |
| `late-frames`, `returning-machine`, `unheard-worker`, `sleeper` | No new epoch came | They test how an epoch is chosen or loaded, so repairs stay off: see `Scenario::needs_new_epochs`. Some others are there since a repair would pass them with nothing tested |

## The planted bugs

This was run once, on a scratch copy of `97d3d2ae`. CI does not repeat it.

A build for each bug had given no result after six minutes on a busy machine. So all were planted in one build: each bug's function began with a faulty copy of its body, which an environment variable switched on.
Each was run against a few likely scenarios, for up to 100 seeds. That build was not run with every bug off.

| Of 153 | Outcome |
|---|---|
| 146 | Caught, among them all 33 of undoing |
| 2 | Survived. "An undone superstep's results stay in the table" passed `needless-repairs` and `repaired-losses`, since the repeated superstep overwrites the same rows. `undone-results` now takes the change back first. "A slow machine's workers vouch for each other" passed `sick-worker`, though a unit test asserts its rule |
| 3 | No verdict in two minutes: "A stale epoch's declaration is accepted", "A replica that stays down holds the log for ever" and "A shadow's failing program switches off the served one" |
| 2 | Not run, since they need builds of their own: "Seen ids are left out of the checkpoint" and "A borrowed checkpoint is not kept from the garbage collector" |

Some were caught by scenarios that `cargo xtask mutants` does not list, so that command may still miss them.

## A lone coordinator of two

On real processes it took over in about a second, four times of four. If the list of coordinators had just been cut from three to two, it then waited for a second witness, as designed, and said so.
Once both had run, either took writes alone. [The earlier attempt](audit-of-repairs.md#the-scenes) may have waited for a line that a coordinator does not log if it was the active one before its restart.
