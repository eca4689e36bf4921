//! Prints the noise in the mean of 800 Gaussian gradients that go through the `fitted` formats and 25 groups' sums.
//!
//! `cargo run --release -p swarmstep-tensor --example fitted_noise`
//!
//! A figure is the squared distance from the true gradient, over that of the exact mean of the same samples.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_tensor::{Chunk, Coded, Format};

const LEN: usize = 1 << 14;
const GROUPS: usize = 25;
/// How many of a group's 32 members are on fibre, on cable, on DSL and slow, and their samples.
const CLASSES: [(usize, f32); 4] = [(8, 45.0), (15, 45.0), (6, 45.0), (3, 4.5)];

#[derive(Clone, Copy)]
struct Design {
    uploads: [&'static str; 4],
    sums: &'static str,
    /// Contributors, in the order of their groups, that share a seed.
    share_a_seed: usize,
    discounts: bool,
}

fn main() {
    let usual = Design { uploads: ["1bit", "1bit", "1of32", "1of64"], sums: "3bit", share_a_seed: 1, discounts: true };
    let uploads = [
        ["2bit"; 4],
        ["2bit", "1bit", "1of32", "1of64"],
        ["1bit", "1bit", "1of32", "1bit"],
        ["1bit", "1of4", "1of32", "1of64"],
        ["1of4", "1of4", "1of32", "1of64"],
        ["2bit", "1of8", "1of32", "1of64"],
        ["1bit", "1of8", "1of32", "1of64"],
        ["1of8", "1of8", "1of32", "1of64"],
    ];
    let mut designs = vec![usual, Design { discounts: false, ..usual }];
    designs.extend([8, 32, 800].map(|share_a_seed| Design { share_a_seed, ..usual }));
    designs.extend(["4bit", "2bit", "1bit"].map(|sums| Design { sums, ..usual }));
    designs.extend(uploads.map(|uploads| Design { uploads, ..usual }));
    let swarms = [0.0, 0.01, 0.1].map(gradients);
    println!(
        "| fibre, cable, DSL, slow | sums | peers a seed | discount | MB up at 400M | noise: agreeing 0 | 1% | 10% |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- |");
    for design @ Design { uploads, sums, share_a_seed, discounts } in designs {
        let bytes = members().map(|class| uploads[class]).chain([sums]).map(|name| format(name).bytes(400_000_000));
        let (megabytes, uploads) = (bytes.sum::<usize>() as f64 / 32e6, uploads.join(", "));
        let noise = swarms.each_ref().map(|(truth, sums)| format!("{:.2}", noise(design, truth, sums))).join(" | ");
        println!("| {uploads} | {sums} | {share_a_seed} | {discounts} | {megabytes:.1} | {noise} |");
    }
}

fn format(name: &str) -> Format {
    Format::ALL.into_iter().find(|format| format.to_string() == name).expect("the names above are right")
}

/// The class of each member of a group.
fn members() -> impl Iterator<Item = usize> + Clone {
    CLASSES.iter().enumerate().flat_map(|(class, &(count, _))| std::iter::repeat_n(class, count))
}

/// The true gradient, which is the share `agreement` of a usual contribution's energy, and each contributor's sum.
fn gradients(agreement: f32) -> (Vec<f32>, Vec<Chunk>) {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut gaussian = || (0..12).map(|_| rng.random::<f32>()).sum::<f32>() - 6.0;
    let truth = Vec::from_iter((0..LEN).map(|_| gaussian() * (agreement / (1.0 - agreement) / CLASSES[0].1).sqrt()));
    let sum =
        |samples: f32| Chunk::from_values(truth.iter().map(|it| it * samples + gaussian() * samples.sqrt()).collect());
    let sums = members().cycle().take(32 * GROUPS).map(|class| CLASSES[class].1).map(sum).collect();
    (truth, sums)
}

fn noise(design: Design, truth: &[f32], sums: &[Chunk]) -> f32 {
    let (mut samples, mut weight, mut parts) = (0.0, 0.0, Vec::new());
    for (peer, (class, sum)) in members().cycle().zip(sums).enumerate() {
        let format = format(design.uploads[class]);
        let discount = if design.discounts { format.discount() } else { 1.0 };
        samples += CLASSES[class].1;
        weight += CLASSES[class].1 / discount;
        parts.push(Coded::encode_divided(format, sum, discount, &[], (peer / design.share_a_seed) as u64));
    }
    let group_sum = |(seed, parts)| Coded::encode(format(design.sums), &Coded::total(parts, None), &[], seed);
    let mean = Coded::total(&Vec::from_iter((1000..).zip(parts.chunks(32)).map(group_sum)), Some(weight));
    mean.values().iter().zip(truth).map(|(found, truth)| (found - truth).powi(2)).sum::<f32>() / LEN as f32 * samples
}
