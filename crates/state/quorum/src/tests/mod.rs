//! The real voters and clients in a simulated world, on one thread. A seed replays exactly.

mod anchor;
mod cluster;
mod disk;
mod disks;
mod going_back;
mod histories;
mod machines;
mod model;
mod rules;
mod service;
mod stalls;
mod world;
