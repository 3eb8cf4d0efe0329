//! The promises, one function each.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::time::Duration;

use bytes::Bytes;
use tidewater_frontend::Answer;
use tidewater_graph::{activity_checksum, edge_checksum};
use tidewater_model::{Position, VertexId, Window};
use tidewater_programs::Row;
use tidewater_protocol::control::{Checkpoint, ControlRecord, ControlState};
use tidewater_protocol::results::Stamp;

use super::oracle::Truth;
use super::{Verdict, folder, require};
use crate::history::{Acknowledgement, Read, Seen};
use crate::world::Logged;

/// An acknowledged record is in the log, where the client was told.
pub(super) fn durable(acknowledgements: &[Acknowledgement], log: &[Logged]) -> Verdict {
    for Acknowledgement { payload, position } in acknowledgements {
        let logged = log.get((*position as usize).wrapping_sub(1)).map(|logged| &logged.payload);
        require!("durable", logged == Some(payload), "the record acknowledged at {position} is not there");
    }
    Ok(())
}

/// Every part of a checkpoint was in the store before the control log said so. The log may be trimmed on its word.
pub(super) fn saved(control_log: &[Logged], puts: &[(Duration, String, Bytes)]) -> Verdict {
    let stored_at: BTreeMap<&str, Duration> = puts.iter().rev().map(|(at, key, _)| (&**key, *at)).collect();
    let mut terms = BTreeMap::new();
    for Logged { at, payload } in control_log {
        match ControlRecord::decode(payload) {
            Ok(ControlRecord::Claim(epoch)) => _ = terms.entry(epoch.version()).or_insert(epoch),
            Ok(ControlRecord::Amend(amendment)) => {
                let amended = amendment.apply_to(&terms[&(amendment.epoch, amendment.term - 1)]);
                terms.extend(amended.map(|epoch| (epoch.version(), epoch.into())));
            }
            Ok(ControlRecord::Checkpoint { epoch, term, base, head, .. }) => {
                let writers = &terms[&(epoch, term)];
                let of_rank = |rank| {
                    let deltas = (base + 1..=head).map(move |cut| format!("{cut}.delta-{rank}"));
                    deltas.chain([format!("{base}.base-{rank}")])
                };
                for part in writers.ranks().flat_map(of_rank).chain([format!("{head}.sequencer")]) {
                    let key = folder(writers) + &part;
                    require!("saved", stored_at.get(&*key).is_some_and(|stored| stored <= at), "{key} was not there");
                    let prefix = format!("{key}.");
                    let mut further = stored_at.range(&*prefix..).take_while(|(key, _)| key.starts_with(&prefix));
                    require!("saved", further.all(|(_, stored)| stored <= at), "a part of {key} was not there");
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// No replica has lost what it would recover from: the log after its oldest checkpoint, and the objects of all. One
/// that was given up for staying down has no checkpoints, until its next claim borrows some.
pub(super) fn kept(
    control: &ControlState,
    trimmed_before: Position,
    store: Option<&BTreeMap<String, Bytes>>,
) -> Verdict {
    let is_held = control.replicas().iter().any(|replica| replica.holds_log());
    require!("kept", is_held || trimmed_before <= 1, "the log is trimmed, and every replica has been given up");
    for (number, replica) in control.replicas().iter().enumerate().filter(|(_, replica)| replica.holds_log()) {
        let needed = replica.checkpoints.last().map_or(0, |oldest| oldest.cutoff) + 1;
        require!("kept", trimmed_before <= needed, "replica {number} needs position {needed}, which was trimmed");
    }
    let checkpoints = control.replicas().iter().flat_map(|replica| &replica.checkpoints);
    for (Checkpoint { epoch, base, head, .. }, store) in checkpoints.flat_map(|kept| Some(kept).zip(store)) {
        for part in [format!("{base}.base-{}", epoch.leader()), format!("{head}.sequencer")] {
            let key = folder(epoch) + &part;
            require!("kept", store.contains_key(&key), "{key} was deleted");
        }
    }
    Ok(())
}

/// The graph has every update up to the cutoff once, however often it was sent.
pub(super) fn once(answer: &Answer<Seen>, truth: &Truth) -> Verdict {
    let (summary, edges) = match &answer.value {
        Seen::Summary(summary) => (summary, truth.graph.edges()),
        Seen::Export(export) => (&export.summary, &export.edges[..]),
        _ => return Ok(()),
    };
    require!("once", edges == truth.graph.edges(), "edges: {}", difference(edges, truth.graph.edges()));
    let repeats = summary.sources.repeats;
    require!("once", repeats == truth.repeats, "{repeats} updates were skipped as seen, and not {}", truth.repeats);
    let checksum = edges.iter().map(|edge| edge_checksum(edge.src, edge.dst, edge.weight)).fold(0, u64::wrapping_add);
    let figures = (summary.edges(), summary.edge_checksum);
    require!("once", figures == (edges.len() as u64, checksum), "the summary's {} edges are wrong", figures.0);

    let window = truth.graph.window().map(Window::new);
    let mut stored = BTreeMap::from_iter(truth.graph.notes().iter().map(|(&id, note)| (id, note.pack())));
    for (&id, contents) in truth.graph.activities() {
        stored.entry(id).or_default().extend(window.into_iter().flat_map(|window| contents.pack(id, window)));
    }
    let checksums = stored.iter().map(|(&id, bytes)| activity_checksum(id, bytes));
    require!(
        "once",
        summary.activity_checksum == checksums.fold(0, u64::wrapping_add),
        "some activity or note is wrong"
    );
    if let Seen::Export(export) = &answer.value {
        let expected = Vec::from_iter(truth.graph.exported_activities());
        require!("once", export.activities == expected, "activities: {}", difference(&export.activities, &expected));
    }
    Ok(())
}

/// No answer leaves out a vertex, or has one too many.
pub(super) fn whole(answer: &Answer<Seen>, truth: &Truth) -> Verdict {
    let vertices = truth.graph.vertices();
    require!("whole", answer.stamp.vertices == vertices.len() as u64, "there are {} vertices", vertices.len());
    match &answer.value {
        Seen::Vertex(id, result) => {
            let (found, exists) = (result.as_ref().map(|result| result.id), vertices.binary_search(id).is_ok());
            require!("whole", found == exists.then_some(*id), "asked for {id}, got {found:?}");
        }
        Seen::Export(export) => {
            let ids: Vec<VertexId> = export.results.iter().map(|result| result.id).collect();
            require!("whole", ids == vertices, "results: {}", difference(&ids, vertices));
        }
        Seen::Summary(_) | Seen::Screening(..) | Seen::Ranking(..) => {}
    }
    Ok(())
}

/// Each vertex is held by the one worker that its result names, and each worker holds just its vertices' edges and the
/// mirrors that those need. So when the graph is empty, so is every partition.
pub(super) fn one_owner(answer: &Answer<Seen>, truth: &Truth) -> Verdict {
    let Seen::Export(export) = &answer.value else { return Ok(()) };
    let named: Vec<_> = export.results.iter().map(|result| (result.id, result.owner)).collect();
    require!("one owner", export.owners == named, "owners: {}", difference(&export.owners, &named));
    let epoch = &answer.layout.epoch;
    require!("one owner", named.iter().all(|&(_, owner)| epoch.has_rank(owner)), "a vacant rank owns a vertex");
    let owner = |id| named[named.partition_point(|&(other, _)| other < id)].1;
    for (rank, worker) in epoch.ranks().zip(&export.summary.workers) {
        let vertices = named.iter().filter(|&&(_, owner)| owner == rank).count() as u64;
        let (mut load, mut edges, mut cut_edges, mut mirrors) = (vertices, 0, 0, BTreeSet::new());
        for edge in truth.graph.edges() {
            let (is_from_here, is_to_here) = (owner(edge.src) == rank, owner(edge.dst) == rank);
            load += u64::from(is_from_here) + u64::from(is_to_here);
            edges += u64::from(is_from_here);
            cut_edges += u64::from(is_from_here && !is_to_here);
            mirrors.extend((is_from_here != is_to_here).then_some(if is_to_here { edge.src } else { edge.dst }));
        }
        let (held, due) = (worker.share, [vertices, load, edges, cut_edges, mirrors.len() as u64]);
        let is_right = [held.vertices, held.load, held.edges, held.cut_edges, held.mirrors] == due;
        require!("one owner", is_right, "worker {rank} has {held:?}, not {due:?}");
    }
    Ok(())
}

/// Every value is what one machine computes from the log up to the cutoff.
pub(super) fn exact(answer: &Answer<Seen>, truth: &mut Truth) -> Verdict {
    let results = match &answer.value {
        Seen::Vertex(_, result) => result.as_slice(),
        Seen::Export(export) => &export.results,
        Seen::Summary(_) => &[],
        Seen::Screening(id, score) => {
            let mut programs = answer.layout.epoch.settings.programs.iter().zip(&answer.layout.schemas);
            let scoring = programs.find_map(|(program, schema)| Some((program, schema, schema.column("score")?)));
            let (program, schema, column) = scoring.expect("some program has given a score");
            let number = truth.graph.vertices().binary_search(id);
            let row = number.map(|number| truth.results_of(program).rows[number]).unwrap_or_default();
            let due = (row[column], schema.is_scored(&row));
            require!("exact", (score.value, score.is_scored) == due, "{id} was screened as {score:?}, not {due:?}");
            &[]
        }
        Seen::Ranking(limit, rows) => {
            let ranking = &truth.results("fraud").ranking;
            let head = &ranking[..ranking.len().min(*limit)];
            require!("exact", rows == head, "ranking: {}", difference(rows, head));
            &[]
        }
    };
    for (index, program) in answer.layout.epoch.settings.programs.iter().enumerate() {
        // Only a program with a limit can reach it, and the others' references need not be run to know that.
        let has_limit = program.parameters.iter().any(|(name, _)| name == "limit");
        let due = !has_limit || truth.results(&program.to_string()).has_converged;
        require!("exact", answer.stamp.has_converged(index) == due, "{program} is wrong about having converged");
    }
    for result in results {
        let number = truth.graph.vertices().partition_point(|&id| id < result.id);
        for (index, program) in answer.layout.epoch.settings.programs.iter().enumerate() {
            let got = result.rows[index];
            let due = if program.is_off { Row::default() } else { truth.results_of(program).rows[number] };
            require!("exact", got == due, "{program} of {} is {got:?}, not {due:?}", result.id);
        }
    }
    Ok(())
}

/// An answer's superstep had been declared with that cutoff and completed, by the epoch that answered, while that epoch was its
/// replica's newest. A number never gets a second meaning, nor a later one a lower cutoff.
pub(super) fn tagged(reads: &[Read], control_log: &[Logged]) -> Verdict {
    let (mut last_claim, mut newest, mut declared) = (0, Vec::new(), BTreeMap::new());
    let mut completed_at = BTreeMap::new();
    for Logged { at, payload } in control_log {
        match ControlRecord::decode(payload) {
            Ok(ControlRecord::Claim(epoch)) if epoch.number > last_claim => {
                newest.resize(epoch.replicas, 0);
                (last_claim, newest[epoch.replica]) = (epoch.number, epoch.number);
            }
            Ok(ControlRecord::Declare { epoch, declaration, .. }) if newest.contains(&epoch) => {
                let (_, first, _) = *declared.entry(declaration.superstep).or_insert((*at, epoch, declaration.cutoff));
                require!("tagged", first == epoch, "epochs {first} and {epoch} both declared {declaration:?}");
            }
            Ok(ControlRecord::Complete { epoch, superstep, .. }) if newest.contains(&epoch) => {
                completed_at.entry(superstep).or_insert(*at);
            }
            _ => {}
        }
    }
    for Read { answer: Answer { stamp, layout, .. }, answered_at, .. } in reads {
        let declaration = declared.get(&stamp.superstep).filter(|(at, ..)| at <= answered_at);
        let is_declared =
            declaration.is_some_and(|&(_, epoch, cutoff)| (epoch, cutoff) == (layout.epoch.number, stamp.cutoff));
        require!("tagged", is_declared, "{stamp:?} of epoch {} was shown, but not declared", layout.epoch.number);
        let is_complete = completed_at.get(&stamp.superstep).is_some_and(|at| at <= answered_at);
        require!("tagged", is_complete, "{stamp:?} was shown before it was logged as complete");
    }
    require!("tagged", declared.values().map(|(.., cutoff)| cutoff).is_sorted(), "the cutoffs go back");
    Ok(())
}

/// Among several replicas, a number's last digit is its replica, and its thousands are its cutoff's place in the list
/// plus a constant.
pub(super) fn numbered(reads: &[Read], control_log: &[Logged]) -> Verdict {
    // By epoch, since an accepted loss takes cutoffs off the list.
    let mut places = BTreeMap::new();
    let (mut state, mut listed) = (ControlState::default(), vec![0]);
    for (logged, position) in control_log.iter().zip(1..) {
        let Ok(record) = ControlRecord::decode(&logged.payload) else { continue };
        if let ControlRecord::Declare { epoch, declaration, .. } = &record
            && let Ok(place) = listed.binary_search(&declaration.cutoff)
        {
            places.entry((*epoch, declaration.cutoff)).or_insert(place as u64);
        }
        state.apply(position, record);
        listed.truncate(listed.partition_point(|&cutoff| cutoff < state.cutoffs().newest()));
        listed.push(state.cutoffs().newest());
    }
    let mut origins = BTreeMap::new();
    for Answer { stamp, layout, .. } in reads.iter().map(|read| &read.answer).filter(|it| it.layout.epoch.replicas > 1)
    {
        let place = places.get(&(layout.epoch.number, stamp.cutoff));
        let origin = place.and_then(|&place| (stamp.superstep / 1000).checked_sub(place));
        let is_right = stamp.superstep % 10 == layout.epoch.replica as u64
            && origin.is_some()
            && origin == *origins.entry(layout.epoch.number).or_insert(origin);
        require!("tagged", is_right, "{stamp:?} is no number of replica {}", layout.epoch.replica);
    }
    Ok(())
}

/// An answer is as recent as was asked for, and as anything that its gateway had answered before, in any of its runs.
/// One to a read with no floor is as recent as anything that any gateway had answered.
pub(super) fn forwards(reads: &[Read]) -> Verdict {
    let mut floors = vec![BTreeMap::<usize, u64>::new()];
    for Read { gateway, wanted, has_floor, asked_after, answer, .. } in reads {
        let Stamp { superstep, cutoff, .. } = answer.stamp;
        let floor = floors[*asked_after].get(gateway).copied().unwrap_or(0).max(wanted.min_superstep);
        require!("forwards", superstep >= floor, "node {gateway} went back from superstep {floor} to {superstep}");
        let common = floors[*asked_after].values().copied().max().filter(|_| !has_floor).unwrap_or(0);
        require!("forwards", superstep >= common, "node {gateway} gave superstep {superstep} after another's {common}");
        require!("forwards", cutoff >= wanted.min_cutoff, "{wanted:?} was answered from cutoff {cutoff}");
        let mut raised = floors[floors.len() - 1].clone();
        raised.entry(*gateway).and_modify(|floor| *floor = superstep.max(*floor)).or_insert(superstep);
        floors.push(raised);
    }
    Ok(())
}

fn difference<T: PartialEq + Debug>(got: &[T], due: &[T]) -> String {
    let first = got.iter().zip(due).take_while(|(got, due)| got == due).count();
    format!("item {first} is {:?}, not {:?}", got.get(first), due.get(first))
}
