//! Ordinary nodes meet one whose loop is the test's own, and which damages or cannot read every chunk that it sends.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::mpsc::{self, Sender};

use swarmstep_protocol::{Action, Assurance, Charter, Manifest, Note, Payload, Refusal, Samples, Seal, Staleness};
use swarmstep_tensor::{Codec, Model};
use swarmstep_trust::Organiser;

use super::actions::page;
use super::*;
use crate::disk::Page;
use crate::{NoTrainer, Node};

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(90);
const FOUNDERS_SECRET: [u8; 32] = [2; 32];

#[derive(Debug, PartialEq)]
enum News {
    WrongChunkFrom(Option<PeerId>),
    Adopted(Vec<Chunk>),
}

impl Observer for Sender<News> {
    fn note(&mut self, note: &Note) {
        if let Note::Refused { from, reason: Refusal::WrongChunk } = note {
            let _ = self.send(News::WrongChunkFrom(*from));
        }
    }

    fn adopt(&mut self, _: &Seal, state: &[Chunk], _: Assurance) {
        let _ = self.send(News::Adopted(state.to_vec()));
    }
}

fn model() -> Model {
    Model::flat(1000, 0.1).with_chunk_len(64)
}

fn state() -> Vec<Chunk> {
    model().cut(&(0..1000).map(|index| index as f32).collect::<Vec<_>>())
}

fn config(folder: &Path, initial_state: Option<Vec<Chunk>>, bootstrap: Vec<SocketAddr>) -> Config {
    let charter = Charter {
        name: "lies".into(),
        model: model(),
        initial_state: Manifest(state().iter().map(Chunk::hash).collect()),
        target: Samples(10),
        rows: None,
        staleness: Staleness::Zero,
        checkpoint_every: 5,
        gradient_limit: 1.0,
        codec: Codec::F32,
        founder: disk::public_key(FOUNDERS_SECRET),
        go_on_alone: false,
        clauses: swarmstep_protocol::Clauses { version: swarmstep_protocol::VERSION, ..Default::default() },
    };
    let listen = ([127, 0, 0, 1], 0).into();
    let organiser = Organiser::with_secret([1; 32], charter);
    let config = Config::new(folder, organiser.invite(&"ada".parse().unwrap(), 0));
    let charter = Some(organiser.charter().clone());
    Config { charter, listen, public_address: Some(listen), initial_state, bootstrap, ..config }
}

async fn lie(mut driver: Driver) {
    loop {
        let event = match timeout(Duration::from_millis(20), driver.next_input()).await {
            Ok(Input::Net(event)) => driver.translate(event),
            Ok(Input::Worker(report)) => report.ok(),
            Ok(Input::Leave | Input::Read(_)) | Err(_) => None,
        };
        event.into_iter().for_each(|event| driver.peer.handle(driver.clock.now(), event));
        driver.peer.tick(driver.clock.now());
        while let Some(mut action) = driver.peer.poll() {
            if let Action::Send { payload: Some(payload), .. } = &mut action {
                let mut values = page(payload).read().unwrap().decode().values().to_vec();
                values[0] += 1.0;
                *payload = super::payload(Chunk::from_values(values));
            }
            driver.perform(action).unwrap();
        }
    }
}

#[tokio::test]
async fn a_donor_that_serves_wrong_bytes_is_named_and_passed_over_for_an_honest_one() {
    let home = tempfile::tempdir().unwrap();
    let (_leave, asked) = watch::channel(false);
    let liar = config(&home.path().join("liar"), Some(state()), Vec::new());
    disk::identity_from(&liar.folder, FOUNDERS_SECRET).unwrap();
    disk::make_founder(&liar.folder).unwrap();
    let liar =
        Driver::start(liar, None::<NoTrainer>, Box::new(()), Arc::default(), Arc::default(), asked).await.unwrap();
    let (caught, swarm) = (News::WrongChunkFrom(Some(liar.id)), vec![liar.network.listen_address()]);
    let folder = home.path().to_owned();
    let meet = move || {
        let (observer, news) = mpsc::channel();
        let needy =
            Node::start(config(&folder.join("needy"), None, swarm.clone()), None::<NoTrainer>, observer).unwrap();
        assert_eq!(news.recv_timeout(PATIENCE).unwrap(), caught);
        let honest = Node::start(config(&folder.join("honest"), Some(state()), swarm), None::<NoTrainer>, ()).unwrap();
        let deadline = std::time::Instant::now() + PATIENCE;
        let next = || news.recv_timeout(deadline.checked_duration_since(std::time::Instant::now())?).ok();
        assert_eq!(std::iter::from_fn(next).find(|news| *news != caught), Some(News::Adopted(state())));
        for node in [needy, honest] {
            node.handle().leave();
            node.wait().unwrap();
        }
    };
    tokio::select! {
        met = tokio::task::spawn_blocking(meet) => met.unwrap(),
        () = lie(liar) => {}
    }
}

#[tokio::test]
async fn a_pause_that_only_the_wall_clock_shows_ends_the_backing() {
    let home = tempfile::tempdir().unwrap();
    let (_leave, asked) = watch::channel(false);
    let config = config(home.path(), Some(state()), Vec::new());
    disk::identity_from(&config.folder, FOUNDERS_SECRET).unwrap();
    disk::make_founder(&config.folder).unwrap();
    let mut driver =
        Driver::start(config, None::<NoTrainer>, Box::new(()), Arc::default(), Arc::default(), asked).await.unwrap();
    let deadline = driver.clock.now() + PATIENCE;
    while !driver.peer.snapshot().is_backed() {
        assert!(driver.clock.now() < deadline);
        if let Ok(input) = timeout(Duration::from_millis(20), driver.next_input()).await {
            driver.take(input).unwrap();
        }
        driver.tick(driver.clock.now());
    }
    driver.ticked_at = driver.ticked_at.before_pause(Duration::from_secs(45));
    driver.tick(driver.clock.now());
    assert_eq!(driver.peer.snapshot().assurance.backed, None);
}

/// Runs a donor whose every read for a send fails. True if it gives up before `reads` have failed.
async fn gives_up_within(mut driver: Driver, folder: &Path, reads: u32) -> bool {
    let unreadable = Page::new(state().remove(0));
    Shelf::new(folder.into()).put(&unreadable).unwrap();
    // It is open for writing only, so reads fail.
    unreadable.replace_file(std::fs::File::create(folder.join("empty")).unwrap());
    let (mut failed, mut deadline) = (0, driver.clock.now() + PATIENCE);
    while failed < reads && !driver.stopped && driver.clock.now() < deadline {
        let event = match timeout(Duration::from_millis(20), driver.next_input()).await {
            Ok(Input::Net(event)) => driver.translate(event),
            Ok(Input::Worker(report)) => report.ok(),
            Ok(Input::Leave | Input::Read(_)) | Err(_) => None,
        };
        event.into_iter().for_each(|event| driver.peer.handle(driver.clock.now(), event));
        driver.peer.tick(driver.clock.now());
        while let Some(mut action) = driver.peer.poll() {
            if let Action::Send { payload: Some(payload), .. } = &mut action {
                *payload = Payload::new(unreadable.clone());
                (failed, deadline) = (failed + 1, driver.clock.now() + PATIENCE);
            }
            driver.stopped |= driver.perform(action).is_err();
        }
    }
    assert!(failed > 0, "nobody asked for a chunk");
    failed < reads
}

/// It may stop, or stop offering that state. A recall is given up after 60 failures.
#[tokio::test]
async fn a_donor_gives_up_a_state_that_it_cannot_read() {
    let home = tempfile::tempdir().unwrap();
    let (_leave, asked) = watch::channel(false);
    let donor = config(&home.path().join("donor"), Some(state()), Vec::new());
    disk::identity_from(&donor.folder, FOUNDERS_SECRET).unwrap();
    disk::make_founder(&donor.folder).unwrap();
    let donor =
        Driver::start(donor, None::<NoTrainer>, Box::new(()), Arc::default(), Arc::default(), asked).await.unwrap();
    let needy = config(&home.path().join("needy"), None, vec![donor.network.listen_address()]);
    let needy = tokio::task::spawn_blocking(|| Node::start(needy, None::<NoTrainer>, ()).unwrap()).await.unwrap();
    let has_given_up = gives_up_within(donor, home.path(), 100).await;
    needy.handle().leave();
    tokio::task::spawn_blocking(|| needy.wait().unwrap()).await.unwrap();
    assert!(has_given_up, "it hangs up on the asker, who comes back and asks again");
}

#[tokio::test]
async fn a_donor_offers_its_state_again_once_it_can_read_it() {
    let home = tempfile::tempdir().unwrap();
    let (_leave, asked) = watch::channel(false);
    let donor = config(&home.path().join("donor"), Some(state()), Vec::new());
    disk::identity_from(&donor.folder, FOUNDERS_SECRET).unwrap();
    disk::make_founder(&donor.folder).unwrap();
    let mut donor =
        Driver::start(donor, None::<NoTrainer>, Box::new(()), Arc::default(), Arc::default(), asked).await.unwrap();
    let (needy, (observer, news)) =
        (config(&home.path().join("needy"), None, vec![donor.network.listen_address()]), mpsc::channel());
    let needy = tokio::task::spawn_blocking(|| Node::start(needy, None::<NoTrainer>, observer).unwrap()).await.unwrap();
    let unreadable = Page::new(state().remove(0));
    Shelf::new(home.path().into()).put(&unreadable).unwrap();
    let mut sound = Some(unreadable.replace_file(std::fs::File::create(home.path().join("empty")).unwrap()));
    let (mut failed_tries, deadline) = (0, donor.clock.now() + PATIENCE);
    while news.try_recv() != Ok(News::Adopted(state())) {
        assert!(donor.clock.now() < deadline, "it was never offered again");
        let event = match timeout(Duration::from_millis(20), donor.next_input()).await {
            Ok(Input::Net(event)) => donor.translate(event),
            Ok(Input::Worker(report)) => Some(report.unwrap()),
            Ok(Input::Leave | Input::Read(_)) | Err(_) => None,
        };
        failed_tries += u32::from(matches!(event, Some(Event::Finished { output: None, .. })));
        if let Some(file) = sound.take_if(|_| failed_tries == 3) {
            unreadable.replace_file(file);
        }
        event.into_iter().for_each(|event| donor.peer.handle(donor.clock.now(), event));
        donor.peer.tick(donor.clock.now());
        while let Some(mut action) = donor.peer.poll() {
            if let (Action::Send { payload: Some(payload), .. }, Some(_)) = (&mut action, &sound) {
                *payload = Payload::new(unreadable.clone());
            }
            donor.perform(action).unwrap();
        }
    }
    needy.handle().leave();
    tokio::task::spawn_blocking(|| needy.wait().unwrap()).await.unwrap();
}
