# The finer rules of placement

## Imports arrive placed

A first import is placed before it is loaded, so its first result already has about the settled cut. That holds for `tidewater import`, with or
without `--bulk`, for `tidewater bench`'s loading from any number of machines, and for a replay of the log from its start. A loader of
your own must [declare](writes.md#imports) its import.

The leader reads the import twice. From the first reading, the *preview*, the workers keep only the ends of edges, at their homes, and run a
multilevel partitioner on them together. In the second, each new vertex goes where the partitioner said. That is only a hint: it is never
stored, no answer depends on it, and a failure meanwhile costs only the time to begin again. The code is in `crates/engine/placement/src/partitioner`,
and [the journal](../planning.md) has the measurements. Up to 128 workers, planning sends under 200 bytes an edge, of which 36 are for each row. With more it sends three times that.

- It happens only while the graph has at most 50,000 edges, under `adaptive` or `frozen`, and unless migration is paused. To watch a placement
  being built from hash, pause migration while you import.
- The import must declare at least 10,000 rows, and have two million that are neither repeats nor outside the window. Migration places a smaller one in seconds.
- **No new result shows until the import has been placed and loaded.** The leader waits until the importer says that it has ended, or has
  sent nothing new for 20 s. So give all files to one `tidewater import`, and start a stream afterwards. Migration places whatever comes later.
- With a `memory_limit`, gateways [hold back](../../docs/reference/api.md) an import once [its graph would fill the workers](workers.md#memory), so only that much of it is placed beforehand.
- No worker is left out for being slow meanwhile, since a new epoch would begin the import again. One that fails is replaced as usual.

## A graph that is far from placed is planned

If a graph of two million edges or more has over half of the cut that hash placement gives, `adaptive` runs the same partitioner on it, a little between each two supersteps,
and then moves each vertex once, a community at a time. That happens after an import under `hash` or a pause, or after one that doubles the graph. Pausing or capping migration drops the plan, and
under a cap only the passes below are used. A plan is kept while placement waits for another replica.

- A plan is not carried out if it gains less than three tenths of the cut. Workers remember that through later epochs, until the graph has doubled, their number has changed, or all of them have restarted.
- Planning and moving take up to half as much memory again. So with a `memory_limit`, a plan is begun only while every worker is under 53% of it, and is dropped if memory becomes full. The passes then do the work.

## How it works

Vertices move in a *migration step* between two supersteps: workers offer, destinations grant, and the engine ships what was granted.

**Clusters of vertices move, not single ones.** Nobody gains by leaving their household, even if the household is on the wrong worker.
So in a *pass* each worker coarsens its own partition, as a multilevel partitioner does: label propagation under a size limit, then
contraction, level upon level, from households up to half of the partition. It offers a cluster if that gains more by moving whole
than its parts would by going their own ways.

**A pass is spread over many steps.** While updates flow a step takes about as long as a superstep, up to 170 ms, or a fraction of a very long one.
None follows a superstep that took over 250 ms and 1.15 times as long as usual.
When the engine is idle it grows to a second or two, so **building is several times quicker with no updates**. A worker plans on a private
*coarse graph* of its partition, which goes stale. That is harmless, because each cluster is evaluated again on the real graph in the step
in which it is offered. A large cluster travels over several steps.

**No worker is swamped, and nothing oscillates.** A destination grants only what fits in its free room, with no credit for what is leaving.
Between two workers, vertices travel one way in one step and the other way in the next, so neighbours never change places.

**A move must gain more than it costs.** Its *gain* is the number of edges that it takes out of the cut. Against that stand a *migration cost*
for its bytes, and the difference between the two workers' *balance penalties*. A worker that many want to join gets a high penalty, and
what is loosely attached to it makes way. An empty one has a negative penalty. A worker with far more mirrors than usual counts as
that much fuller, since they cost it time too.

**Hubs stay put**, and their worker gives up other vertices. One moves only if a worker's hubs alone overload it. That move is
the one exception to the limits on a step and on room.

**It needs no leader.** Every worker runs the same state machine on the same *load reports*, a few numbers from each worker.

| Stage | When | What happens |
|---|---|---|
| Maintaining | Normally | Only changed vertices are looked at. One that clearly belongs elsewhere moves, in a step taken about every 16 supersteps. With no updates, nothing runs. |
| Estimating | A new epoch, or the size has changed by 25% | One pass that moves nothing, over at most 65,536 vertices a worker. Building follows only if it would gain a tenth of the cut. |
| Building | After such an estimate; or at once, if a new or resized graph is plainly unplaced, or workers have joined or been drained | Passes with 14% of slack, first for clear gains (*partitioning*) and then for narrow ones (*refining*), until they stop helping. Then *tightening* takes the slack down to 4%. |
| Following drift | The cut has risen or fallen by a tenth since building or the last estimate | Refining and tightening again, for 0.3 to 0.8 moves a vertex. |
| Rebalancing | A worker is 5.5% above the mean | That worker alone makes a pass, and gives up what costs least to lose. |

The code is in `crates/engine/placement/src/adaptive`; the journal says [why it is so](../placement.md), and
[where building's time goes](../building.md).
