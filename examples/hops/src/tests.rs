use tidewater::model::Change;
use tidewater::programs::{ABSENT, row};
use tidewater::testkit::{call, check, results};

use super::catalog;

#[test]
fn the_programs_say_what_is_meant() {
    let chain = [Change::Flag(1), call(1, 2), call(2, 3), call(4, 3)];
    assert_eq!(results(&catalog(), "hops:rounds=2", chain).rows[&3], row([2]));
    assert_eq!(results(&catalog(), "distance", chain).rows[&4], row([3]));
    assert_eq!(results(&catalog(), "distance:along=calls", chain).rows[&4], row([ABSENT]));
}

#[test]
fn a_cluster_will_compute_the_same() {
    check(&catalog(), "hops");
    check(&catalog(), "distance:along=calls");
}
