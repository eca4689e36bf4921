//! A run that is made, joined and exported through the command line alone.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use safetensors::tensor::TensorView;
use safetensors::{Dtype, SafeTensors};
use swarmstep_node::disk::read_votes;
use swarmstep_protocol::AnchorBody;
use tempfile::TempDir;

use crate::program::{Program, eventually, swarmstep};

/// With momentum, so that the state has slots. Those are 0 at first, and every gradient is 1.
pub const RECIPE: &str = "name = 'test'
weights = 'first.safetensors'
target_samples = 16
staleness = 0
checkpoint_every = 2
frozen = ['frozen']
optimizer = { kind = 'sgd', lr = 1, momentum = 0.5 }
";
const VALUES: usize = 1 << 18;

pub type Tensors = BTreeMap<String, (Dtype, Vec<u8>)>;

/// What a `state_dict` holds after so many steps. Every value is exact for the first few.
pub fn weights_after(steps: u64) -> Tensors {
    let trained = |first: f32| {
        (0..steps).fold((first, 0.0), |(weight, velocity), _| (weight - (velocity * 0.5 + 1.0), velocity * 0.5 + 1.0)).0
    };
    let embedding: Vec<u8> = (0..VALUES).flat_map(|index| trained(index as f32).to_le_bytes()).collect();
    Tensors::from([
        ("embed".into(), (Dtype::F32, embedding.clone())),
        ("head".into(), (Dtype::F32, embedding)),
        ("frozen".into(), (Dtype::BF16, vec![0xc0, 0x3f])),
        ("batches".into(), (Dtype::I64, 1_234_567i64.to_le_bytes().into())),
        ("mask".into(), (Dtype::BOOL, vec![1, 0, 1])),
    ])
}

/// How a command ended, and all that it printed.
pub struct Outcome {
    pub succeeded: bool,
    pub said: String,
}

impl Outcome {
    #[track_caller]
    pub fn assert_refused(&self, words: &str) {
        assert!(!self.succeeded && self.said.contains(words), "not refused with {words:?}:\n{}", self.said);
    }
}

/// A `swarmstep join`, which is killed when this is dropped.
pub struct Helper {
    pub program: Program,
    pub place: String,
}

pub struct Run(TempDir);

impl Run {
    /// A folder with the first weights and `run.toml`, in which all commands are run.
    pub fn describe(recipe: &str) -> Self {
        let (run, tensors) = (Self(tempfile::tempdir().unwrap()), weights_after(0));
        let views = tensors.iter().filter(|(name, _)| *name != "head").map(|(name, (dtype, bytes))| {
            (name, TensorView::new(*dtype, vec![8 * bytes.len() / dtype.bitsize()], bytes).unwrap())
        });
        let tied = HashMap::from([("swarmstep.tied".into(), r#"{"head": "embed"}"#.into())]);
        fs::write(run.path("first.safetensors"), safetensors::serialize(views, Some(tied)).unwrap()).unwrap();
        fs::write(run.path("run.toml"), recipe).unwrap();
        run
    }

    /// A run whose first peer has been carried away from the key and from the file of weights, and started.
    pub fn begin(join_options: &str) -> (Self, Helper) {
        Self::begin_from(RECIPE, join_options)
    }

    pub fn begin_from(recipe: &str, join_options: &str) -> (Self, Helper) {
        let run = Self::describe(recipe);
        run.succeed("init run.toml --dir office");
        fs::rename(run.path("office/first-peer"), run.path("first")).unwrap();
        fs::remove_file(run.path("first.safetensors")).unwrap();
        let first = run.start("first", join_options);
        (run, first)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = swarmstep(self.0.path(), &Vec::from_iter(line.split_whitespace()));
        command.current_dir(self.0.path());
        command
    }

    pub fn attempt(&self, line: &str) -> Outcome {
        let output = self.command(line).output().unwrap();
        let said = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
        Outcome { succeeded: output.status.success(), said }
    }

    #[track_caller]
    pub fn succeed(&self, line: &str) -> String {
        let Outcome { succeeded, said } = self.attempt(line);
        assert!(succeeded, "`{line}` failed:\n{said}");
        said
    }

    /// Gives the name of a file with an invitation that names `contact` alone.
    pub fn invite(&self, name: &str, contact: &Helper) -> String {
        self.succeed(&format!("invite {name} --dir office --peer {} --out {name}.txt", contact.place));
        format!("{name}.txt")
    }

    /// Starts the peer in a folder.
    pub fn start(&self, folder: &str, options: &str) -> Helper {
        let mut program = Program::start(self.command(&format!("join --dir {folder} --listen 127.0.0.1:0 {options}")));
        let port: String = program.says("Listening on TCP port ").chars().take_while(char::is_ascii_digit).collect();
        Helper { program, place: format!("127.0.0.1:{port}") }
    }

    /// Starts a newcomer, in a folder of its name.
    pub fn join(&self, name: &str, contact: &Helper, options: &str) -> Helper {
        self.start(name, &format!("{} {options}", self.invite(name, contact)))
    }

    /// The newest anchor on a peer's disk.
    pub fn anchor(&self, folder: &str) -> AnchorBody {
        let newest = || Some(AnchorBody::clone(&read_votes(&self.path(folder)).ok()?.0?.newest()?.body));
        eventually("an anchor", newest)
    }

    /// Waits until a peer knows that the checkpoint after so many steps is saved.
    pub fn wait_until_saved(&self, folder: &str, steps: u64) {
        let saved = || read_votes(&self.path(folder)).ok()?.0?.saved().filter(|saved| saved.rank.closed == steps);
        eventually(&format!("{folder} to know that step {steps} is saved"), saved);
    }

    /// The epoch of `model.safetensors`, and its tensors.
    pub fn exported(&self) -> (u64, Tensors) {
        let bytes = fs::read(self.path("model.safetensors")).unwrap();
        let metadata = SafeTensors::read_metadata(&bytes).unwrap().1.metadata().clone().unwrap();
        let tensors = SafeTensors::deserialize(&bytes).unwrap().tensors().into_iter();
        let tensors = tensors.map(|(name, view)| (name, (view.dtype(), view.data().to_vec()))).collect();
        (metadata["swarmstep.steps"].parse().unwrap(), tensors)
    }

    /// Checks that `model.safetensors` is the whole `state_dict` after some number of steps, and gives that number.
    #[track_caller]
    pub fn exported_steps(&self) -> u64 {
        let (steps, tensors) = self.exported();
        assert!(tensors == weights_after(steps), "these are not the weights after {steps} steps: {:?}", tensors.keys());
        steps
    }
}

/// Three restarted voters of four give the fourth five minutes.
pub fn wait_for_absent_voters() {
    std::thread::sleep(std::time::Duration::from_secs(300));
}
