//! Random draws that follow from a seed and a position, so that any thread can make any step's.

pub const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// Hashes two numbers into one (the SplitMix64 finaliser).
pub fn mix(a: u64, b: u64) -> u64 {
    let mut x = a.rotate_left(23) ^ b.wrapping_add(1).wrapping_mul(GOLDEN_RATIO);
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

pub struct Dice(pub u64);

impl Dice {
    pub fn roll(&mut self) -> u64 {
        self.0 = mix(self.0, 0);
        self.0
    }

    pub fn below(&mut self, bound: usize) -> usize {
        (self.roll() % bound as u64) as usize
    }

    /// Uniform in `0.0..1.0`.
    pub fn fraction(&mut self) -> f64 {
        (self.roll() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.fraction() < probability
    }
}

/// Draws rank `r` with a weight of `1 / (r + 1)`.
pub struct Zipf {
    cumulative: Vec<f64>,
}

impl Zipf {
    pub fn new(ranks: usize) -> Zipf {
        let sums = (1..=ranks).scan(0.0, |sum, rank| {
            *sum += 1.0 / rank as f64;
            Some(*sum)
        });
        Zipf { cumulative: sums.collect() }
    }

    /// The chance that `rank` is among so many draws.
    pub fn chance_among(&self, draws: f64, rank: usize) -> f64 {
        1.0 - (-draws / (rank + 1) as f64 / self.cumulative[self.cumulative.len() - 1]).exp()
    }

    pub fn draw(&self, dice: &mut Dice) -> usize {
        let last = self.cumulative.len() - 1;
        let point = dice.fraction() * self.cumulative[last];
        self.cumulative[..last].partition_point(|&sum| sum <= point)
    }
}
