//! Cuts and poor links in a cluster as users have it: with the learned score.

use super::*;
use crate::fixture::SUSPICION;

#[test]
fn coordinators_are_cut_off_and_cut_apart_and_links_lose_packets() {
    in_namespaces(|| {
        let (_machines, clients) = start_with(SUSPICION, false);
        let whole = || {
            heal();
            clients.carry_on("healing");
        };
        // One of these is the active one when its turn comes.
        for name in COORDINATORS {
            cut(&[name], &everyone());
            clients.endure(LONG_ENOUGH);
            clients.carry_on(&format!("isolating {name}"));
            whole();
        }

        // Only three of them still reach each other.
        cut(&COORDINATORS[..2], &COORDINATORS);
        cut(&[&clients.await_workers(4)[0]], &everyone());
        clients.carry_on("losing the leader while two coordinators reach no other");
        whole();

        cut(&COORDINATORS[2..], &everyone());
        // This is the harm's shape: a write that was under way has its answer, or has timed out, within the first pause.
        let [before, after] = [(); 2].map(|()| {
            std::thread::sleep(std::time::Duration::from_secs(8));
            clients.progress().acknowledged
        });
        assert_eq!(before, after, "writes were acknowledged with two voters of five");
        whole();

        // TCP sends the packets again, so these links are slow and not broken.
        for name in [&clients.await_workers(4)[1], COORDINATORS[2]] {
            shell(&format!("ip netns exec {name} nft 'add rule ip cuts in iif != lo ip id & 3 == 0 drop'"));
        }
        clients.endure(LONG_ENOUGH);
        clients.carry_on("a worker and a coordinator lose a quarter of their packets");
        whole();
        clients.await_workers(4);
        clients.assert_promises_held();
    });
}
