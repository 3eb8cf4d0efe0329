# Four faults came with keeping a log's histories apart

They were in [that change](../two-histories.md), and in no release. The suite found the first, and a tester the others.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A voter that was merely behind advised a rebuild, and no longer said who was silent | The missing anchor came before every other trouble | The silent coordinators are named first | `disks::an_old_disk_erases_nothing` and two others |
| `rebuild --accept-loss` took one worker's share for a whole checkpoint, and half the graph went | An absent rank was missed only by an edge that led to it | The leader names the ranks after the sequencer, in its object | `rebuild::one_workers_share_is_no_checkpoint_though_no_edge_leads_to_the_other` |
| Coordinators in containers could not convert a folder | A witness was known by the path of its `dir` | It is known by its address | `coordinators_whose_dirs_have_one_path_each_show_a_note` |
| With a slow store, a rebooted voter never followed the leader | The leader's log outran every look at the anchor, so it never knew that it had one | Such a look counts as no answer, and the voter goes by its peers | `a_voter_whose_log_has_outrun_its_hosts_look_goes_by_its_peers` |

An earlier release's checkpoint names no ranks, so for that one the edges still decide.
