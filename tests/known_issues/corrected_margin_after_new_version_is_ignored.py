"""A resend removes a label from the cropped margin after a model update. The control has no update."""

from gateway_support import deliver_reports, store_and_wait
from hospital_site import compile_model, create_scan, format_report_settings, modify_scan, run_check, run_gateway


def check_promise(directory, pacs, is_control):
    model = compile_model(directory, "--crop-fraction", 0.875)
    with run_gateway(directory, model, format_report_settings(pacs.port)) as gateway:
        corrected = create_scan(width=512, height=512)
        pixels = corrected.pixel_array.copy()
        pixels[2:18, 20:200] = 255
        first_id = store_and_wait(gateway, modify_scan(corrected, PixelData=pixels.tobytes()))
        if not is_control:
            gateway.activate_model(compile_model(directory, "--crop-fraction", 0.875))
        is_replay = store_and_wait(gateway, corrected) == first_id
        deliver_reports(gateway, pacs)
        pictures = [item.pixel_array.astype(int) for item in pacs.find_instances(corrected, "OT")]
    contrasts = [round(picture[6:14, 180:195].mean() - picture[6:14, 205:220].mean()) for picture in pictures]
    return max(contrasts) < 10, f"replayed: {is_replay}; the removed label's contrast in the overlays: {contrasts}"


run_check(check_promise)
