//! Ports that no other test will take, even while the node that listens on one is dead.

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener, TcpStream};

const BLOCK_PORTS: u16 = 100;

/// A block of 99 ports, claimed by listening on the one after them.
pub struct Ports {
    first: u16,
    _claim: TcpListener,
    _lock: Option<File>,
}

impl Ports {
    /// Finds a free block, below the ports that the system hands out by itself.
    pub fn reserve() -> Self {
        Self::free_blocks().next().expect("no block of ports is free")
    }

    /// The same, but no SeaweedFS in another network namespace has the block either. Its parts talk to each other through
    /// sockets in `/tmp` that are named for their ports, and a second server would take those over.
    pub fn reserve_for_seaweed() -> Self {
        let lock = |block: Self| {
            let file = File::create(format!("/tmp/tidewater-seaweed-{}.lock", block.first)).ok()?;
            file.try_lock().is_ok().then_some(Self { _lock: Some(file), ..block })
        };
        Self::free_blocks().find_map(lock).expect("no block of ports is free")
    }

    fn free_blocks() -> impl Iterator<Item = Self> {
        // Not by listening: a child that another test forks at that instant would hold the port until it has started.
        let is_free = |port| TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err();
        let claim = move |first: u16| {
            let claim = TcpListener::bind((Ipv4Addr::LOCALHOST, first + BLOCK_PORTS - 1)).ok()?;
            (first..first + BLOCK_PORTS - 1).all(is_free).then_some(Self { first, _claim: claim, _lock: None })
        };
        // The acceptance runs use the ports around each thousand.
        let blocks = (10_000..32_000).step_by(BLOCK_PORTS.into()).filter(|first| (100..900).contains(&(first % 1000)));
        blocks.filter_map(claim)
    }

    /// One of the block's ports, counting from 0.
    pub fn at(&self, offset: u16) -> u16 {
        assert!(offset < BLOCK_PORTS - 1);
        self.first + offset
    }
}
