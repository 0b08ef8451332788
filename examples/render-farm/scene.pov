// Seven glass and metal balls circling a ring. One turn of `clock`, from 0 to 1, is a loop.
#version 3.7;
global_settings { assumed_gamma 1 max_trace_level 6 }

camera { location <0, 3.2, -7> look_at <0, 0.9, 0> right x * image_width / image_height angle 55 }
light_source { <-6, 9, -6> rgb 1 area_light 2 * x, 2 * z, 3, 3 }
sky_sphere { pigment { gradient y color_map { [0 rgb <0.9, 0.8, 0.7>] [0.4 rgb <0.2, 0.35, 0.7>] } } }
plane { y, 0 pigment { checker rgb 0.85, rgb 0.15 } finish { reflection 0.15 } }

torus {
    1, 0.22
    pigment { rgb <0.9, 0.6, 0.15> }
    finish { metallic specular 0.8 reflection { 0.5 metallic } }
    rotate <90, 180 * clock, 0>
    translate 1.3 * y
}

#for (Ball, 0, 6)
    #local Turn = clock + Ball / 7;
    sphere {
        <2.4, 0.45 + abs(sin(2 * pi * Turn)), 0>, 0.45
        pigment { rgbf <0.55 + 0.4 * sin(Ball), 0.55 + 0.4 * sin(Ball + 2), 0.55 + 0.4 * sin(Ball + 4), 0.6 * mod(Ball, 2)> }
        finish { specular 0.7 reflection 0.2 }
        interior { ior 1.4 }
        rotate 360 * Turn * y
    }
#end
