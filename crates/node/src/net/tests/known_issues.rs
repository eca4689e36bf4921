//! Bugs that are still open. Each test fails in its last assertion, and its file in `journal/bugs` says why.

use tokio::time::timeout;

use super::*;

#[tokio::test]
#[should_panic(expected = "known issue LATE 10")]
async fn a_second_copy_of_a_folder_does_not_unseat_the_one_that_is_running() {
    let settings = public();
    let copied =
        Settings { public_address: Some(any_port()), ..settings_of(settings.identity.clone(), "ours", "ada", VERSION) };
    let (first, copy, mut other) = (Host::with(settings).await, Host::with(copied).await, Host::with(public()).await);
    first.send(other.contact(), 0, None);
    other.expect(first.id, 0).await;
    copy.send(other.contact(), 1, None);
    let news = timeout(Duration::from_secs(60), other.news()).await;
    assert!(news != Ok(Lost(first.id)), "known issue LATE 10: a live peer is dropped for its copy");
}
