//! The bugs to plant. `find` must occur once in its file.

pub struct Bug {
    pub name: &'static str,
    pub file: &'static str,
    pub find: &'static str,
    pub replace: &'static str,
}

pub const BUGS: &[Bug] = &[
    Bug {
        name: "A message goes to a vertex's old owner",
        file: "crates/engine/src/migrate/mod.rs",
        find: "audience.extend(partition.neighbours(slot).map(|(other, _)| partition.place(other).owner()));",
        replace: "",
    },
    Bug {
        name: "A vertex is shipped twice",
        file: "crates/engine/src/shard/mod.rs",
        find: "partition.depart(slot);",
        replace: "buffers.write(partition.place(slot).owner(), &partition.pack_vertex(slot)); partition.depart(slot);",
    },
    Bug {
        name: "Seen ids are left out of the checkpoint",
        file: "crates/engine/src/leader/sequencer.rs",
        find: "    sources: Arc<",
        replace: "    #[serde(skip)] sources: Arc<",
    },
    Bug {
        name: "A record is acknowledged before it is durable (in the simulator's own gateway)",
        file: "testing/sim/src/client.rs",
        find: "host.updates.append(write.record.encode()).await.ok()",
        replace: "let end = host.updates.end().await.ok()?; \
                  host.updates.append(write.record.encode()).await.ok().or(Some(end + 1))",
    },
    Bug {
        name: "Results are published before all have finished",
        file: "crates/engine/src/publish/publisher.rs",
        find: "self.versions.stage(Arc::clone(&staged));",
        replace: "self.versions.stage(Arc::clone(&staged)); self.versions.complete(staged.proof());",
    },
    Bug {
        name: "A stale epoch's declaration is accepted",
        file: "crates/engine/src/control/replica.rs",
        find: "is_later && epoch == self",
        replace: "is_later && epoch <= self",
    },
    Bug {
        name: "A stale epoch's frame is accepted",
        file: "crates/engine/src/peers/mailbox.rs",
        find: "let reached = if",
        replace: "let hop = Hop { epoch: hop.epoch.max(self.current.epoch), ..hop }; let reached = if",
    },
    Bug {
        name: "A deposed leader publishes",
        file: "crates/engine/src/leader/mod.rs",
        find: "Some(Err(EpochError::Superseded))",
        replace: "Some(Ok::<(), EpochError>(()))",
    },
    Bug {
        name: "A restarted gateway forgets its floor",
        file: "crates/engine/src/reader/mod.rs",
        find: "first_floor = control.read(|state| state.declared)",
        replace: "first_floor = Declaration::default()",
    },
    Bug {
        name: "A home answers from before the reader's superstep",
        file: "crates/engine/src/publish/versions.rs",
        find: "self.complete(proof)\
                  .filter(|newest| newest.proof().epoch == proof.epoch && newest.proof() >= proof)",
        replace: "self.0.with(|state| state.completed.clone()).filter(|newest| newest.proof().epoch == proof.epoch)",
    },
    Bug {
        name: "The second copy of results is on the same machine",
        file: "crates/engine/src/epoch.rs",
        find: "self.members[rank].machine != *machine",
        replace: "rank != home && self.members[rank].machine == *machine",
    },
    Bug {
        name: "A checkpoint is committed before its bases are saved",
        file: "crates/engine/src/checkpoint/plan.rs",
        find: "progress.unsaved_bases == 0",
        replace: "true",
    },
    Bug {
        name: "A checkpoint reaches across a journal that overflowed",
        file: "crates/engine/src/checkpoint/plan.rs",
        find: "(base, self.reach)",
        replace: "(base, (self.head, self.head_cutoff))",
    },
    Bug {
        name: "A replay goes on though the store is back",
        file: "crates/engine/src/checkpoint/fallback.rs",
        find: "shared.store(false, Ordering::Relaxed);",
        replace: "drop(shared);",
    },
    Bug {
        name: "A node takes its own store's word that an object is saved",
        file: "crates/engine/src/shared_store/mod.rs",
        find: "self.confirm(key).await",
        replace: "Ok(())",
    },
    Bug {
        name: "A node takes its own store's word that an object is gone",
        file: "crates/engine/src/shared_store/mod.rs",
        find: "self.compare(key, false, &self.voters().await).await?;",
        replace: "",
    },
    Bug {
        name: "A checkpoint forgets that a vertex moved",
        file: "crates/graph/src/partition.rs",
        find: "self.journal.record(|| Entry::Place(self.graph.vertex_ref(slot)));",
        replace: "",
    },
    Bug {
        name: "A former hub is not sent its neighbours' values",
        file: "crates/engine/src/compute/programs.rs",
        find: "inbox.sum::<Demotions>().count > 0",
        replace: "false",
    },
    Bug {
        name: "A vertex that moves in keeps the margins that were in its slot",
        file: "crates/engine/src/compute/incremental.rs",
        find: "self.margins.forget(slot);",
        replace: "",
    },
    Bug {
        name: "A change of weights is judged with the neighbour's new value",
        file: "crates/engine/src/compute/neighbour_changes.rs",
        find: "self.changed.contains(other)",
        replace: "false",
    },
    Bug {
        name: "A change of weights is judged with a starting value that a backfill has replaced",
        file: "crates/engine/src/compute/incremental.rs",
        find: "self.active.extend(self.visible.slots());\n        let neighbours",
        replace: "let neighbours",
    },
    Bug {
        name: "A new hub keeps its margins",
        file: "crates/engine/src/compute/incremental.rs",
        find: "self.margins.forget(vertex);",
        replace: "",
    },
    Bug {
        name: "A hub that is spared its neighbours' values is given a margin",
        file: "crates/engine/src/compute/gather.rs",
        find: "if self.is_unscanned_hub { 0 } else { margin }",
        replace: "margin",
    },
    Bug {
        name: "A call that had left the window before it arrived counts all the same",
        file: "crates/graph/src/partition.rs",
        find: "if clock.counts(calls) {",
        replace: "if clock.counts(calls) || clock.now > 0 {",
    },
    Bug {
        name: "When stream time jumps, only a caller's first tick ends calls",
        file: "crates/graph/src/clock.rs",
        find: "ticks.take(Window::TICKS)",
        replace: "ticks.take(1)",
    },
    Bug {
        name: "A gateway believes the clock that is furthest ahead",
        file: "crates/engine/src/reader/clocks.rs",
        find: "votes[(votes.len() - 1) / 2]",
        replace: "votes[votes.len() - 1]",
    },
    Bug {
        name: "A worker is left out for a slowness that everyone shares",
        file: "crates/engine/src/coordinator/diagnosis.rs",
        find: "better * 2 > results.len() - usize::from(is_among_them)",
        replace: "better > 0 || is_among_them",
    },
    Bug {
        name: "One slow peer makes a worker look slow",
        file: "crates/engine/src/worker/checks.rs",
        find: "timings.filter_map(std::future::ready).next().await",
        replace: "timings.filter_map(std::future::ready).collect::<Vec<_>>().await.into_iter().max()",
    },
    Bug {
        name: "A slow machine's workers vouch for each other",
        file: "crates/engine/src/worker/checks.rs",
        find: "machines.retain(is_elsewhere);",
        replace: "",
    },
    Bug {
        name: "Nobody is asked for a trial of the processor",
        file: "crates/engine/src/coordinator/failure_detector.rs",
        find: "now < self.slow_until",
        replace: "false",
    },
    Bug {
        name: "A store that does not answer passes its check",
        file: "crates/engine/src/worker/checks.rs",
        find: "!matches!(answer, Some(Ok(_)))",
        replace: "false",
    },
    Bug {
        name: "A starved worker looks well as soon as it is idle",
        file: "crates/engine/src/worker/checks.rs",
        find: "waited >= SLOW_CHECK / 2",
        replace: "false",
    },
    Bug {
        name: "A newcomer is let in before its checks are done",
        file: "crates/engine/src/coordinator/membership.rs",
        find: "fault.is_some() || replica.epoch.is_none()",
        replace: "true",
    },
    Bug {
        name: "An export leaves out the item after each page",
        file: "crates/engine/src/publish/pins.rs",
        find: "items.next().map(",
        replace: "items.nth(1).map(",
    },
];
