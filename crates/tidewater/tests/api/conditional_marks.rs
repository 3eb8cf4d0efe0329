//! Marks that apply only to a subscriber in the state that their sender saw.

use itertools::iproduct;

use super::*;

const STATES: [(&str, &str); 3] = [("unflag", "unmarked"), ("flag", "flagged"), ("clear", "cleared")];

/// The ids in a table of one column, once every write so far shows.
async fn listed(cluster: &Cluster, table: Export) -> Vec<u64> {
    let (client, mut ids) = (cluster.client(), Vec::new());
    let wanted = Wanted::including(client.write(&Batch::default()).await.unwrap());
    let download = client.export(table, &ExportOptions::default(), wanted).await.unwrap();
    download.for_each_row(|row| ids.push(row[0])).await.unwrap();
    ids.sort_unstable();
    ids
}

#[tokio::test]
async fn a_condition_is_judged_in_the_order_of_the_log_and_again_so_after_a_recovery() {
    let cluster = start(&["--workers", "3", "--repairs", "false"]).await;
    let mut batches = [String::new(), String::new()];
    let mut outcomes = Vec::new();
    for (id, (has_calls, first_batch, (first_op, state), (op, _), (_, expected))) in
        (100..).zip(iproduct!([false, true], [0, 1], STATES, STATES, STATES))
    {
        if has_calls {
            batches[0] += &format!("calls,{id},insert,{id},1,1,0\n");
        }
        batches[first_batch] += &format!("first,{id},{first_op},{id},,,\n");
        batches[1] += &format!("second,{id},{op}_if_{expected},{id},,,\n");
        outcomes.push((id, if state == expected { op } else { first_op }));
    }
    for rows in &batches {
        let reply = post_rows(&cluster, rows).await;
        assert_eq!(reply.status, 200, "{}", reply.text());
        await_position(&cluster, reply.json()["position"].as_u64().unwrap()).await;
    }

    // A clearance without calls is remembered, and shows once the number has one.
    apply(&cluster, "later", &Vec::from_iter(outcomes.iter().map(|&(id, _)| insert(id, 2, 1, 0)))).await;

    let ending_with = |op| Vec::from_iter(outcomes.iter().filter(|(_, last)| *last == op).map(|&(id, _)| id));
    for is_recovered in [false, true] {
        if is_recovered {
            recover_from_a_kill(&cluster, "worker-1").await;
        }
        assert_eq!(listed(&cluster, Export::Flags).await, ending_with("flag"));
        assert_eq!(listed(&cluster, Export::Cleared).await, ending_with("clear"));
        run(&cluster, &["verify"]).unwrap();
    }
}

#[tokio::test]
async fn exports_have_the_clearance_and_the_activity_of_a_number_that_has_no_edge_left() {
    let cluster = start(&["--workers", "3", "--window", "7d"]).await;
    let header = "source,seq,op,src,dst,weight,time,duration,kind,answered,imei,cell";
    let rows = "s,1,insert,1,2,1,1000,30,,,,\ns,2,clear,1,,,,,,,,\ns,3,clear,7,,,,,,,,\ns,4,expire,1,2,,,,,,,\n";
    let reply = post(&cluster, "/v1/updates", "text/csv", format!("{header}\n{rows}")).await;
    await_position(&cluster, reply.json()["position"].as_u64().unwrap()).await;
    assert_eq!(listed(&cluster, Export::Cleared).await, [1, 7]);
    assert_eq!(listed(&cluster, Export::Activity).await, [1]);
    run(&cluster, &["verify"]).unwrap();
}

#[tokio::test]
async fn the_command_that_removes_clearances_leaves_a_flag() {
    let cluster = start(&["--workers", "2"]).await;
    apply(&cluster, "marks", &[insert(1, 2, 1, 0), Change::Clear(1), Change::Clear(2), Change::Flag(2)]).await;
    let said = run(&cluster, &["unflag", "--only-if", "cleared", "1", "2"]).unwrap();
    assert!(said.contains("for the numbers that were cleared"), "{said}");
    assert_eq!(listed(&cluster, Export::Flags).await, [2]);
    assert!(listed(&cluster, Export::Cleared).await.is_empty());
}
