//! Sizes as people write them.

/// Reads a number of bytes with an optional binary unit: `4096`, `256M`, `200T`, `1PiB`.
pub fn parse(text: &str) -> Result<u64, String> {
    let (digits, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit()).unwrap_or(text.len()));
    let unit = unit.to_ascii_uppercase();
    let unit = unit.strip_suffix("IB").or(unit.strip_suffix('B')).unwrap_or(&unit);
    let power = ["", "K", "M", "G", "T", "P"].iter().position(|&name| name == unit);
    (digits.parse::<u64>().ok().zip(power))
        .and_then(|(number, power)| number.checked_mul(1 << (10 * power)))
        .ok_or_else(|| "write a whole number with K, M, G, T or P, such as 256M".to_owned())
}

/// Writes a size with the largest unit that fits, to one decimal.
pub fn show(bytes: u64) -> String {
    let power = (bytes.max(1).ilog2() as usize / 10).clamp(1, 5);
    let number = format!("{:.1}", bytes as f64 / (1u64 << (10 * power)) as f64);
    format!("{} {}iB", number.trim_end_matches(".0"), ["K", "M", "G", "T", "P"][power - 1])
}
