//! Which buckets change hands in the next term.
//!
//! In the end every worker that stays is the home of an equal share, and each home's buckets have the backup that
//! [`Epoch::backup`] chooses. Only a home with more than its share gives buckets up, so as few move as can be.

use std::cmp::Reverse;

use itertools::Itertools;
use tidewater_model::Rank;
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::homes::{BUCKETS, BucketRun, BucketTable, Holders};

/// The next moves, of which no worker takes part in more than `buckets_max`. There are none once all is in place.
pub(crate) fn next_moves(epoch: &Epoch, buckets_max: usize) -> Vec<BucketRun> {
    let table = epoch.buckets();
    let mut backups = vec![None; epoch.rank_count()];
    epoch.staying_ranks().for_each(|home| backups[home] = epoch.backup(home));

    let mut allowances = vec![buckets_max; epoch.rank_count()];
    let mut moves = Vec::new();
    for (bucket, home) in final_homes(epoch, &table).into_iter().enumerate() {
        let present = table.holders(bucket);
        let wanted = Holders { home, backup: backups[home] };
        let parties = || present.ranks().chain(wanted.ranks().filter(move |&rank| !present.contains(rank)));
        if wanted != present && parties().all(|rank| allowances[rank] > 0) {
            parties().for_each(|rank| allowances[rank] -= 1);
            moves.push((bucket, wanted));
        }
    }
    BucketRun::join(moves)
}

/// By bucket. A home gives up its lowest buckets, so the rankings, which are in the last, move only if they must.
fn final_homes(epoch: &Epoch, table: &BucketTable) -> Vec<Rank> {
    let mut homes = Vec::from_iter((0..BUCKETS).map(|bucket| table.holders(bucket).home));
    let mut surpluses = vec![0_isize; epoch.rank_count()];
    homes.iter().for_each(|&home| surpluses[home] += 1);

    // The buckets that do not divide evenly stay with those that have the most.
    let staying = epoch.staying_ranks().sorted_by_key(|&rank| Reverse(surpluses[rank])).collect_vec();
    for (place, &rank) in staying.iter().enumerate() {
        surpluses[rank] -= (BUCKETS / staying.len() + usize::from(place < BUCKETS % staying.len())) as isize;
    }
    let wanted_by = |rank: Rank| std::iter::repeat_n(rank, surpluses[rank].min(0).unsigned_abs());
    let mut receivers = epoch.staying_ranks().flat_map(wanted_by).collect_vec().into_iter();
    for home in &mut homes {
        if surpluses[*home] > 0 {
            surpluses[*home] -= 1;
            *home = receivers.next().expect("the shares add up to all the buckets");
        }
    }
    homes
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::control::ControlRecord;
    use tidewater_protocol::term::Amendment;

    use super::*;

    /// Carries out a whole resize. Returns the epoch, and how many times a bucket changed its home.
    fn resize(epoch: &Epoch, joining: &[usize], draining: &[Rank], buckets_max: usize) -> (Epoch, usize) {
        let joining = Epoch::on_machines(joining).members;
        let first = Amendment { joining, draining: draining.to_vec(), ..Amendment::after(epoch) };
        let mut epoch = first.apply_to(epoch).unwrap();
        let mut rehomed = 0;
        loop {
            let moves = next_moves(&epoch, buckets_max);
            if moves.is_empty() {
                let last = Amendment { vacated: draining.to_vec(), ..Amendment::after(&epoch) };
                return (last.apply_to(&epoch).unwrap(), rehomed);
            }
            let before = epoch.buckets();
            epoch = Amendment { moves, ..Amendment::after(&epoch) }.apply_to(&epoch).unwrap();
            let mut gained = vec![0; epoch.rank_count()];
            for (old, new) in (0..BUCKETS).map(|bucket| (before.holders(bucket), epoch.holders(bucket))) {
                rehomed += usize::from(old.home != new.home);
                new.ranks().filter(|&rank| !old.contains(rank)).for_each(|rank| gained[rank] += 1);
            }
            assert!(gained.iter().all(|&buckets| buckets <= buckets_max));
        }
    }

    fn assert_even(epoch: &Epoch) {
        let mut counts = vec![0; epoch.rank_count()];
        for Holders { home, backup } in (0..BUCKETS).map(|bucket| epoch.holders(bucket)) {
            counts[home] += 1;
            assert_ne!(epoch.member(home).machine, epoch.member(backup.unwrap()).machine);
        }
        let share = BUCKETS / epoch.members.len();
        assert!(epoch.ranks().all(|rank| (share..=share + 1).contains(&counts[rank])), "{counts:?}");
        assert!(next_moves(epoch, BUCKETS).is_empty());
    }

    #[test]
    fn only_the_share_of_a_worker_that_joins_or_leaves_changes_its_home() {
        let (grown, rehomed) = resize(&Epoch::on_machines([0, 0, 1, 1, 2, 2, 2]), &[1], &[], 100);
        assert_eq!(rehomed, BUCKETS / 8);
        assert_even(&grown);
        let (drained, rehomed) = resize(&grown, &[], &[2, 5], 100);
        assert_eq!(rehomed, BUCKETS / 4);
        assert_even(&drained);
    }

    #[test]
    fn the_table_of_a_thousand_workers_stays_small_through_many_resizes() {
        let mut epoch = Epoch::on_machines((0..1_000).map(|rank| rank / 8));
        for machine in 1..=10 {
            epoch = resize(&epoch, &[1_000 + machine; 8], &[], 64).0;
            epoch = resize(&epoch, &[], &Vec::from_iter(80 * machine..80 * machine + 8), 64).0;
        }
        assert_even(&epoch);
        let whole = Amendment { moves: epoch.buckets().runs(), ..Amendment::default() };
        let bytes = ControlRecord::Amend(Box::new(whole)).encode().len();
        assert!(bytes < 32_000, "{bytes}");
    }
}
