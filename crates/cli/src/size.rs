//! Sizes as people write them.

/// Reads a number of bytes with an optional binary unit: `4096`, `256M`, `1.5T`, `200T`, `1PiB`.
pub fn parse(text: &str) -> Result<u64, String> {
    let (number, unit) =
        text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len()));
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let unit = unit.trim().to_ascii_uppercase();
    let unit = unit.strip_suffix("IB").or(unit.strip_suffix('B')).unwrap_or(&unit);
    let power = ["", "K", "M", "G", "T", "P"].iter().position(|&name| name == unit);
    let bytes = || {
        let (digits, power) = (format!("{whole}{fraction}").parse::<u64>().ok()?, power?);
        let divisor = 10_u128.checked_pow(fraction.len() as u32).filter(|it| *it == 1 || power > 0)?;
        u64::try_from((u128::from(digits) << (10 * power)) / divisor).ok()
    };
    bytes().ok_or_else(|| "write a number with K, M, G, T or P, such as 256M".to_owned())
}

/// Writes a size with the largest unit that fits, to one decimal.
pub fn show(bytes: u64) -> String {
    if bytes < 1 << 10 {
        return format!("{bytes} B");
    }
    let power = (bytes.ilog2() as usize / 10).min(5);
    let number = format!("{:.1}", bytes as f64 / (1u64 << (10 * power)) as f64);
    format!("{} {}iB", number.trim_end_matches(".0"), ["K", "M", "G", "T", "P"][power - 1])
}
