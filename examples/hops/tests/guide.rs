//! The guide's code is this example's, so it is compiled and tested.

#[test]
fn the_guide_has_each_file_as_it_is_and_no_other_code() {
    let guide = include_str!("../../../docs/tasks/write-a-program.md");
    let blocks = Vec::from_iter(guide.split("```rust\n").skip(1).filter_map(|rest| rest.split("```\n").next()));
    let files = [include_str!("../src/main.rs"), include_str!("../src/distance.rs"), include_str!("../src/tests.rs")];
    assert_eq!(blocks, files, "copy the files of examples/hops/src into docs/tasks/write-a-program.md");
}
