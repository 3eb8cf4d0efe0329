//! Most of the five disks go back or are lost, and the machines return in an awkward order.

use super::*;
use crate::anchors::await_anchor;
use crate::write;

const GONE_BACK: &str = "it was wiped or rolled back";

impl Machines {
    fn disk(&self, number: usize) -> PathBuf {
        self.home(number).join("data/coordinator")
    }

    fn save_disks(&self, name: &str) {
        ALL.into_iter().for_each(|number| copy(&self.disk(number), &self.home(number).join(name)));
    }

    fn put_in(&self, name: &str, numbers: &[usize]) {
        numbers.iter().for_each(|&number| copy(&self.home(number).join(name), &self.disk(number)));
    }

    fn await_readiness(&self, number: usize, words: &str) {
        await_page(&format!("{}:{}", self.host(number), self.ports.at(0) + 102), "/readyz", words);
    }

    /// Stopped machines, whose `old` disks have batch 0. Their `new` ones have batch 1 too, which the store knows of.
    async fn with_two_states() -> Self {
        let machines = Self::init();
        for (batch, name) in [(0, "old"), (1, "new")] {
            let (coordinators, others) = (machines.coordinators(&ALL, &[]), machines.others(&[]));
            extend_and_check(&machines.client(), batch).await;
            await_anchor(&machines.path("store"), write(&machines.client(), batch).await).await;
            // Without workers the logs come to rest, so every disk gets all that any anchor names.
            drop(others);
            machines.await_equal_copies().await;
            drop(coordinators);
            machines.save_disks(name);
        }
        machines
    }

    async fn await_equal_copies(&self) {
        let sizes = |number| {
            let files = fs::read_dir(self.disk(number).join("log")).unwrap().flatten();
            let segments = files.filter(|file| file.path().extension().is_some_and(|it| it == "segment"));
            segments.map(|file| file.metadata().unwrap().len()).sum::<u64>()
        };
        tidewater_harness::wait_for("equal copies", || ALL.iter().all(|it| sizes(*it) == sizes(0)).then_some(()));
    }

    async fn await_halt(&self) {
        let (client, began) = (self.client().with_patience(std::time::Duration::ZERO), std::time::Instant::now());
        while let refusal = client.write(&Default::default()).await.unwrap_err().to_string()
            && !refusal.contains(GONE_BACK)
        {
            assert!(began.elapsed() < PATIENCE, "{refusal}");
            tokio::time::sleep(PATIENCE / 1000).await;
        }
    }
}

#[tokio::test]
async fn old_disks_halt_and_add_nothing_so_one_newer_disk_brings_every_write_back_however_late() {
    let machines = Machines::with_two_states().await;
    machines.put_in("old", &ALL);
    let (mut coordinators, _others) = (machines.coordinators(&ALL, &[]), machines.others(&[]));
    machines.await_halt().await;

    coordinators.pop();
    machines.put_in("new", &[4]);
    coordinators.extend(machines.coordinators(&[4], &[]));
    extend_and_check(&machines.client(), 2).await;
    machines.await_states([VoterState::AtWork; 5]).await;
}

#[tokio::test]
async fn old_disks_that_an_operator_has_started_can_be_backed_up_and_one_of_them_shuts_out_no_newer_ones() {
    let machines = Machines::with_two_states().await;
    machines.put_in("old", &ALL);
    // Each start has an election, so that the old disks' terms pass those of the lost history.
    for _ in 0..3 {
        let (coordinators, _others) = (machines.coordinators(&ALL, &["--accept-loss"]), machines.others(&[]));
        await_output(&coordinators[4], "ERROR the control log lacks what the store knows");
        machines.await_halt().await;
        let out = tempfile::tempdir().unwrap();
        let said = machines.ask(&["backup", "--accept-loss", "--out", out.path().to_str().unwrap()]);
        assert!(said.contains("may lack acknowledged updates"), "{said}");
    }

    machines.put_in("new", &ALL[..4]);
    let _nodes = (machines.coordinators(&ALL, &[]), machines.others(&[]));
    extend_and_check(&machines.client(), 2).await;
}

#[tokio::test]
async fn accepting_a_loss_waits_for_the_disk_that_has_every_write() {
    let machines = Machines::with_two_states().await;
    ALL[..3].iter().for_each(|&number| fs::remove_dir_all(machines.disk(number)).unwrap());
    machines.put_in("old", &[3]);
    let _early = machines.coordinators(&ALL[..4], &["--accept-loss"]);
    machines.await_readiness(3, "waits for a coordinator with a newer one");

    let _nodes = (machines.coordinators(&[4], &["--accept-loss"]), machines.others(&[]));
    extend_and_check(&machines.client(), 2).await;
}
