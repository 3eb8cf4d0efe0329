//! A cluster's worth of policies over one graph in memory: the engine's part in placement, and nothing else of it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fixedbitset::FixedBitSet;
use rayon::prelude::*;
use tidewater_model::hash::{Map, below, mix};
use tidewater_model::{Rank, VertexId};
use tidewater_placement::{LoadReport, LocalGraph, MigrationStep, Offer, Policy, Slot, Strategy};

const HUB_NEIGHBOURS: usize = 1024;

struct Vertex {
    id: VertexId,
    load: u64,
    neighbours: Vec<Neighbour>,
}

#[derive(Clone, Copy)]
struct Neighbour {
    /// The neighbour's number in the whole cluster.
    number: u32,
    /// What the vertex's owner calls the neighbour.
    slot: Slot,
    outward: bool,
    inward: bool,
}

/// One worker's vertices. Policies cannot tell one mirror from another, so the first slots stand for all the mirrors of
/// each worker, and the rest are owned.
pub struct Partition {
    rank: Rank,
    workers: usize,
    vertices: Vec<Option<Vertex>>,
    free: Vec<Slot>,
    changed: Vec<Slot>,
    report: LoadReport,
    neighbours_read: AtomicU64,
}

impl Partition {
    fn vertex(&self, slot: Slot) -> &Vertex {
        self.vertices[slot as usize].as_ref().expect("the slot is owned")
    }

    fn vertex_mut(&mut self, slot: Slot) -> &mut Vertex {
        self.vertices[slot as usize].as_mut().expect("the slot is owned")
    }

    fn insert(&mut self, vertex: Vertex) -> Slot {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.vertices.push(None);
            self.vertices.len() as Slot - 1
        });
        self.vertices[slot as usize] = Some(vertex);
        self.changed.push(slot);
        slot
    }

    fn remove(&mut self, slot: Slot) -> Vertex {
        self.free.push(slot);
        self.vertices[slot as usize].take().expect("the slot is owned")
    }

    /// Updates the slots of the neighbours of changed vertices, and counts again.
    fn refresh(&mut self, places: &[Option<(Rank, Slot)>]) {
        self.changed.sort_unstable();
        self.changed.dedup();
        self.changed.retain(|&slot| self.vertices[slot as usize].is_some());
        for &slot in &self.changed {
            for neighbour in self.vertices[slot as usize].iter_mut().flat_map(|vertex| &mut vertex.neighbours) {
                let (owner, slot) = places[neighbour.number as usize].expect("a neighbour has a place");
                neighbour.slot = if owner == self.rank { slot } else { owner as Slot };
            }
        }
        let (mut report, mut mirrors) = (LoadReport::default(), FixedBitSet::with_capacity(places.len()));
        for vertex in self.vertices.iter().flatten() {
            report.vertices += 1;
            report.load += vertex.load;
            for neighbour in &vertex.neighbours {
                report.edges += u64::from(neighbour.outward);
                if (neighbour.slot as usize) < self.workers {
                    report.cut_edges += u64::from(neighbour.outward);
                    report.mirrors += u64::from(!mirrors.put(neighbour.number as usize));
                }
            }
        }
        self.report = report;
    }
}

impl LocalGraph for Partition {
    fn slot_count(&self) -> Slot {
        self.vertices.len() as Slot
    }

    fn owner(&self, slot: Slot) -> Option<Rank> {
        match slot as usize {
            mirror if mirror < self.workers => Some(mirror).filter(|&owner| owner != self.rank),
            owned => self.vertices[owned].as_ref().map(|_| self.rank),
        }
    }

    fn id(&self, slot: Slot) -> VertexId {
        self.vertex(slot).id
    }

    fn is_hub(&self, slot: Slot) -> bool {
        self.vertices[slot as usize].as_ref().is_some_and(|vertex| vertex.neighbours.len() > HUB_NEIGHBOURS)
    }

    fn load(&self, slot: Slot) -> u64 {
        self.vertex(slot).load
    }

    fn for_each_neighbour(&self, slot: Slot, mut visit: impl FnMut(Slot, u32)) {
        self.neighbours_read.fetch_add(self.vertex(slot).neighbours.len() as u64, Relaxed);
        for neighbour in &self.vertex(slot).neighbours {
            visit(neighbour.slot, u32::from(neighbour.outward) + u32::from(neighbour.inward));
        }
    }
}

/// The workers, and the record of what they did.
pub struct Cluster {
    partitions: Vec<Partition>,
    pub policies: Vec<Box<dyn Policy<Partition>>>,
    numbers: Map<VertexId, u32>,
    places: Vec<Option<(Rank, Slot)>>,
    /// For each vertex that has moved: where from, and in which step.
    pub last_moves: Map<u32, (Rank, u64)>,
    /// The operator's cap.
    pub load_allowance: u64,
    /// Of every step.
    pub effort: f32,
    /// As of the last superstep.
    pub loads: Vec<LoadReport>,
    pub supersteps: u64,
    pub steps: u64,
    pub moves: u64,
    /// Moves that undid the vertex's last one, within `UNDO_STEPS` of it.
    pub returns: u64,
    /// The most neighbours that one policy has read in one superstep, and the most load that one has offered.
    pub neighbours_read_max: u64,
    pub offered_max: u64,
}

const UNDO_STEPS: u64 = 10;

impl Cluster {
    /// The edges, placed by hash.
    pub fn new(strategy: Strategy, workers: usize, seed: u64, edges: &[(VertexId, VertexId)]) -> Self {
        let mut cluster = Self {
            partitions: Vec::new(),
            policies: Vec::new(),
            numbers: Map::default(),
            places: Vec::new(),
            last_moves: Map::default(),
            load_allowance: u64::MAX,
            effort: 1.0,
            loads: Vec::new(),
            supersteps: 0,
            steps: 0,
            moves: 0,
            returns: 0,
            neighbours_read_max: 0,
            offered_max: 0,
        };
        cluster.restart(strategy, workers, seed);
        for &(src, dst) in edges {
            cluster.admit(src, None);
            cluster.admit(dst, None);
            cluster.set_edge(src, dst, true);
        }
        cluster
    }

    /// A new epoch: new policies on the same placement, with any added workers empty.
    pub fn restart(&mut self, strategy: Strategy, workers: usize, seed: u64) {
        assert!(workers >= self.partitions.len());
        let empty = |rank| Partition {
            rank,
            workers,
            vertices: (0..workers).map(|_| None).collect(),
            free: Vec::new(),
            changed: Vec::new(),
            report: LoadReport::default(),
            neighbours_read: AtomicU64::default(),
        };
        let mut old = std::mem::replace(&mut self.partitions, (0..workers).map(empty).collect());
        for (owner, slot) in self.places.iter_mut().flatten() {
            *slot = self.partitions[*owner].insert(old[*owner].remove(*slot));
        }
        self.policies = (0..workers).map(|rank| strategy.policy(rank, seed)).collect();
    }

    /// The vertex's number. A new vertex goes to the worker given, or else to one chosen by hash.
    fn admit(&mut self, id: VertexId, worker: Option<Rank>) -> u32 {
        let number = *self.numbers.entry(id).or_insert_with(|| {
            self.places.push(None);
            self.places.len() as u32 - 1
        });
        self.places[number as usize].get_or_insert_with(|| {
            let rank = worker.unwrap_or(below(mix(id), self.partitions.len()));
            (rank, self.partitions[rank].insert(Vertex { id, load: 1, neighbours: Vec::new() }))
        });
        number
    }

    fn place(&self, id: VertexId) -> Option<(Rank, Slot)> {
        self.places[*self.numbers.get(&id)? as usize]
    }

    /// Inserts or removes an edge. A new vertex joins its counterparty, unless that is a hub.
    pub fn set_edge(&mut self, src: VertexId, dst: VertexId, present: bool) {
        if src == dst {
            return;
        }
        let [src, dst] = [(src, dst), (dst, src)].map(|(id, other)| {
            let beside = self.place(other).filter(|&(rank, slot)| !self.partitions[rank].is_hub(slot));
            self.admit(id, beside.map(|(rank, _)| rank))
        });
        for (end, number, outward) in [(src, dst, true), (dst, src, false)] {
            let (rank, slot) = self.places[end as usize].expect("it was just admitted");
            let partition = &mut self.partitions[rank];
            partition.changed.push(slot);
            let vertex = partition.vertex_mut(slot);
            let index =
                vertex.neighbours.iter().position(|neighbour| neighbour.number == number).unwrap_or_else(|| {
                    vertex.neighbours.push(Neighbour { number, slot: 0, outward: false, inward: false });
                    vertex.neighbours.len() - 1
                });
            let neighbour = &mut vertex.neighbours[index];
            let was_present =
                std::mem::replace(if outward { &mut neighbour.outward } else { &mut neighbour.inward }, present);
            vertex.load = vertex.load + u64::from(present) - u64::from(was_present);
            if !neighbour.outward && !neighbour.inward {
                vertex.neighbours.swap_remove(index);
            }
            if vertex.neighbours.is_empty() {
                partition.remove(slot);
                self.places[end as usize] = None;
            }
        }
    }

    /// One superstep, and the step after it if the policies want one. Returns whether they did.
    pub fn superstep(&mut self) -> bool {
        self.supersteps += 1;
        let workers = self.partitions.par_iter_mut().zip(&mut self.policies);
        self.loads = workers
            .map(|(partition, policy)| {
                partition.refresh(&self.places);
                let changed = std::mem::take(&mut partition.changed);
                policy.notice(partition, &changed);
                LoadReport { signal: policy.signal(), ..partition.report }
            })
            .collect();
        let answers: Vec<bool> = self.policies.iter_mut().map(|policy| policy.wants_step(&self.loads)).collect();
        assert!(
            answers.iter().all(|&answer| answer == answers[0]),
            "the workers disagree about taking a migration step"
        );
        if answers[0] {
            self.migrate();
        }
        let neighbours_read = self.partitions.iter().map(|partition| partition.neighbours_read.swap(0, Relaxed));
        self.neighbours_read_max = neighbours_read.fold(self.neighbours_read_max, u64::max);
        answers[0]
    }

    fn migrate(&mut self) {
        self.steps += 1;
        let (loads, load_allowance, effort) = (self.loads.clone(), self.load_allowance, self.effort);
        let step = |rank| MigrationStep { rank, loads: &loads, load_allowance, effort };
        let workers = self.partitions.par_iter().zip(&mut self.policies);
        let offered: Vec<Vec<Offer>> =
            workers.map(|(partition, policy)| policy.offer(partition, step(partition.rank))).collect();
        let mut inboxes = vec![Vec::new(); loads.len()];
        for (from, offers) in offered.iter().enumerate() {
            self.offered_max = self.offered_max.max(offers.iter().map(|offer| offer.request.load).sum());
            for offer in offers {
                let load: u64 = offer.vertices.iter().map(|&slot| self.partitions[from].load(slot)).sum();
                assert!(offer.to != from && offer.request.load == load);
                inboxes[offer.to].push((from, offer));
            }
        }
        // Everything leaves before anything arrives, so a vertex that was offered twice is caught.
        let mut migrants = Vec::new();
        for (to, inbox) in inboxes.iter().enumerate() {
            let requests: Vec<_> = inbox.iter().map(|(_, offer)| offer.request).collect();
            let granted = self.policies[to].grant(&requests, step(to));
            for (&(from, offer), _) in inbox.iter().zip(granted).filter(|&(_, granted)| granted) {
                migrants.extend(offer.vertices.iter().map(|&slot| (from, to, self.partitions[from].remove(slot))));
            }
        }
        let mut neighbours = Vec::new();
        for (from, to, vertex) in migrants {
            let number = self.numbers[&vertex.id];
            neighbours.extend(vertex.neighbours.iter().map(|neighbour| neighbour.number));
            self.places[number as usize] = Some((to, self.partitions[to].insert(vertex)));
            let last = self.last_moves.insert(number, (from, self.steps));
            self.moves += 1;
            self.returns +=
                u64::from(last.is_some_and(|(origin, when)| origin == to && self.steps - when <= UNDO_STEPS));
        }
        let mut is_touched = vec![false; self.places.len()];
        neighbours.into_iter().for_each(|number| is_touched[number as usize] = true);
        for (&place, is_touched) in self.places.iter().zip(is_touched) {
            if is_touched && let Some((rank, slot)) = place {
                self.partitions[rank].changed.push(slot);
            }
        }
    }

    fn total(&self, field: fn(&LoadReport) -> u64) -> u64 {
        self.loads.iter().map(field).sum()
    }

    pub fn vertices(&self) -> u64 {
        self.total(|report| report.vertices)
    }

    pub fn cut(&self) -> f64 {
        self.total(|report| report.cut_edges) as f64 / self.total(|report| report.edges) as f64
    }

    /// Each worker's load, over the mean.
    pub fn shares(&self) -> impl Iterator<Item = f64> {
        let mean = self.total(|report| report.load) as f64 / self.loads.len() as f64;
        self.loads.iter().map(move |report| report.load as f64 / mean)
    }

    pub fn imbalance(&self) -> f64 {
        self.shares().fold(0.0, f64::max)
    }
}
